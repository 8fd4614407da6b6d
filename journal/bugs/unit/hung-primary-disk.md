# A primary with a hung disk was never replaced

**Found by** a model tester of the project's records.

**Symptom.** With the primary's file system frozen, a FUA write never finished, and `status` was healthy.

**Cause.** The status and the portal's probe need no disk.

**Fix.** The unit times its reads, writes and syncs of the log and of the state file, and reports one that has lasted 8 s. The leader then promotes
the secondary, and `status` names the disk. The write took 8.8 s in one run.

**Test.** `TestPrimaryWithAHungDiskIsReplaced`.

**Cost.** Two atomic additions per disk access.

**Rejected, and what remains.** A probe file would write five times a second and miss a stuck read. A disk that is merely slow is not evicted: a
promotion leaves one copy until all data has been compared.
