# An upgrade after a crash erased an intact copy

**Found by** a model tester.

**Symptom.** A `log` pair crashed in a flush and started with the new release. The secondary's copy of a block that was corrupt on the primary was invalidated as unproven. So was that on an old disk.

**Cause.** The first version of [keyed checksums](../../decisions/checksums.md) accepted a CRC only from a peer with the primary's whole history, so one unanswered flush removed the proof for every block.

**Fix.** The log engine also accepts it if its record headers show that the block has not changed since the peer's last flush.

**Test.** `TestLogProvesACRCOnlyIfItsBlockIsUnchangedSinceThePeersFlush`, and `upgrade_after_crash_erases_intact_copy.py`, also with `--old-disk`.

**Cost.** A read of the whole log for each 2 MiB region with such a block.
