# A test guest double-faulted after a migration

A model that fixed the agent saw it once, in `TestLiveMigration/qcow2` on a busy machine.

**Cause.** Not proven. The fault followed a `cmpxchg16b` in the guest's allocator, and EFLAGS held the low bits of RAX (0x0207d242 and 0x0207d000).
No disk or memory content can cause that, and the disk was on NBD, so it points to QEMU 7.2's TCG.

**Fix.** The test guests' CPU lacks that instruction. No limit, timing or workload has changed.

**Test.** None: it did not repeat.
