# Grants on a silent machine's unit stall their host's other files (open)

A model tester of the recent fixes found it. A machine with a follower and a unit fell silent as a host started 512 first writes to that unit.
That host's first writes on other units then hung. Release 0.3.0~pre3 does the same.

**Cause.** The grants are logged before the silence is noticed. Their replies wait for that unit's mark, and keep all slots of the session.

**Not fixed.** [The delay status for waiting requests](bug-dead-unit-stalls-files-of-other-units.md) would deny a layout that the client already holds,
or a commit that has taken effect. Nothing was built. A limit on each unit's share of the slots, in the client, is the next thing to try.

**Test.** The script `silent_machine_stalls_files_of_other_units`, as an expected failure.
