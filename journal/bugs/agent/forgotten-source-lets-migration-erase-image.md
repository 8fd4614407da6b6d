# An agent forgot a killed source before its job's first request arrived

**Found by** a model tester, as an entry of the fault model that has a remedy.

**Trigger.** A storage migration into the same image starts, its source is killed, and the job's first request reaches the destination's agent after a minute, or after a restart of the source's agent.

**How it showed.** That request took effect, and zeroed the image's start.

**Cause.** The last counts of a killed source were only in memory, and always expired.

**Fix.** They are in the runtime directory. They do not expire if the source had modified the disk since its last flush: QEMU flushes when it stops for a migration, so that source has completed none.

**Rejected.** Never forgetting any killed source would fail, at any later time, a migrated guest whose first modification looks like a job's. Asking the servers for a destination before the close
would keep an ended guest's file open through an outage, so its replay could revoke a successor.

**Cost.** One atomic store for each NBD write or flush of a QEMU, and a small file for each that is killed.

**What remains, for a second reader.** Take a source that has flushed since the destination's open, has written nothing since, and is killed. In one run it has completed its migration, and the guest later zeroes its disk.
In the other, it has started a job, whose zeroing the destination's QEMU forwards equally late. Both agents see the same requests at the same times, so any bound that admits the first admits the second.
An orderly quit after the job's connection has broken is the same. If the source's agent is down when the request arrives, nobody has the record; that would need the servers, and is not built.

**Test.** `TestMirrorOfAKilledSourceIsRefusedAfterARestartOfItsAgent` and `TestOnlyASourceThatMayHaveStoppedIsForgotten`.
