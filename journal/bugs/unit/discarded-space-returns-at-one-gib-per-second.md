# Discarded space returns at 1 GiB per second

A model tester found it in 0.4.0.

**Symptom.** An image with 256 GiB of extents, whose little data filled the disk, was discarded. Other guests got `ENOSPC` for 303 s.

**Cause.** While its reserve was full, the leader zeroed one batch of 1 GiB of addresses a second, whatever the state of the disk.

**Fix.** The batches follow each other without a pause while more space awaits zeroing than some replica's file system has left. The same case now takes 5 s on a busy machine.
The pause stays otherwise, since it keeps a large deletion from competing with the guests.

**Cost.** On such a disk, a large deletion can slow the unit's guests. The time still follows the addresses and not the data, at one Raft command and one flush for each GiB.

**Test.** `TestLargeDeletionIsNotPacedOnAFullDisk` in `test/cluster`, and the script `discarded_space_returns_at_one_gib_per_second`.
