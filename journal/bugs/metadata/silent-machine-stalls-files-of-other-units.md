# Grants on a silent machine's unit stall their host's other files

A model tester of the recent fixes found it. A machine with a follower and a unit fell silent as a host started 512 first writes to that unit.
That host's first writes on other units then hung. Release 0.3.0~pre3 does the same.

**Cause.** The grants are logged before the silence is noticed. Their replies wait for that unit's mark, and keep all slots of the session.

**Fix.** Once the files of a client have 256 calls together, a file that has a call starts no other that fetches or frees extents. Blocked files then take at most 256 slots
and one more each, of the 448 that may wait. The blocked request tries again when its file's call returns, as it does at the limit of 64 per file. No reply is sent earlier.

**Rejected.** [The delay status for waiting requests](dead-unit-stalls-files-of-other-units.md) would deny a layout that the client already holds,
or a commit that has taken effect. Letting witnesses replace the mark of a suspended unit would let a reverted leader that reaches only that unit grant the extents again.
A share of the slots per unit fails because the client learns the unit from the reply.

**Test.** `TestGrantsOnASilentMachineLeaveSlotsForOtherUnits`, and the script `silent_machine_stalls_files_of_other_units`.

**Cost.** Beyond 256 calls, each image makes its first writes one round trip at a time. A Linux mount has no such limit.
