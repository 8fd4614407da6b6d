# A stall of 2 s restarted the transfer of a snapshot

A model tester of the fixes suspected it from the code. A socket of the servers' dialer confirmed it: its write failed with `ETIMEDOUT` while the recipient was
alive and did not read. A model tester of the core then showed that an emptied follower whose disk writes 6 MiB/s never received a snapshot of 63 MiB.

**Cause.** The [fix for paths that drop large packets](mtu-black-hole-hang.md) set `TCP_USER_TIMEOUT` to 2 s on every Raft connection. Linux applies it to a zero
window too, and the recipient of a snapshot reads only as fast as it writes the file.

**Fix.** A snapshot's connection has a timeout of a minute. Other messages do not wait for the recipient's disk, and Raft repeats them.

**Test.** `TestSnapshotConnectionOutlastsAStallOfItsRecipient`.

**Cost.** If a path starts to drop large packets during a transfer, that transfer is repeated after a minute.
