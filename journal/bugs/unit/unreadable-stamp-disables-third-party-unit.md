# An unreadable stamp kept a third-party unit out of service

A model tester of the fixes found it. It came with [the verification of third-party units](third-party-old-disk-serves-stale-data.md). After one
medium error in the reuse log, the leader's next login failed for good, and `recover` blamed the network.

**Cause.** The verification failed on any read error, and the leader wrote the stamp only after verifying. That write was one sector, which cannot
repair a block. A restore read the log in pieces of 256 KiB, and so failed too, even for a block after its end.

**Fix.** Slots are read one by one. A current stamp stands for an unreadable record, and from cluster version 4 on the stamp has a copy. A verified
session overwrites an unreadable stamp with a whole block. If no readable block dates the disk at a login, the unit waits, `recover` says why, and
`unit recheck --trust-disk` accepts it once. That never overrides a readable sign of an old disk.

**Rejected.** Accepting the newest record in place of an unreadable stamp. A unit that frees no blocks writes no record for weeks, so a snapshot of that age would pass.

**Tests.** `TestThirdPartyUnitSurvivesUnreadableBlocksInItsReuseLog`, `TestUnreadableSlotsProveNothing`.

**Cost.** 8 KiB written per unit and second, in place of 512 bytes, and one slot of the ring.
