# Table write back counts as hung disk (open for the `log` engine)

A model tester found it in 0.4.0.

**Trigger.** A primary's disk takes 40 ms per request, and a guest has saved scattered overwrites.

**Symptom.** `status` reports a hung disk, and the primary is deposed.

**Cause.** The ring writes hundreds of table pages back at once. The watchdog times that as one access, and every sync queues behind it. A batch of destaging took 10 s too.

**Fix.** A step of the sweep or of destaging has only as many requests as the disk completes in 200 ms, at the rate of the previous step. With 1 s the disk still counted as hung:
a save of the unit's state is about ten serial requests, each of which waited for a step. A watchdog that accepts any progress was rejected, because it would miss one access that hangs beside others.

**Cost.** Below about 5,000 requests a second, the deepest steps are shorter. A disk that becomes that slow in the middle of a full step still counts as hung.

**Still open.** The `log` engine changes its tables through a mapping, and does not know which pages are dirty, so it syncs them at once. `fencefs unit convert` avoids that.

**A failed attempt for that engine.** A checkpoint first wrote the tables back two pages at a time, with `sync_file_range`. The script passed 3 of 3 runs, with flushes of 0.7-1.0 s, but only because that machine has a
`vm.dirty_expire_centisecs` of 600 s. The 2,300 pages need 90 s, and by default the kernel submits all that remain after 30 s. With a `syncfs` at that time in its place, both disks counted as hung again, with flushes of 8.5 s.
A busy store would gain nothing, because its pages are dirtied again during such a pass. Only two changes would bound the backlog: writes that wait for their table pages, which ends the absorption of random writes that the engine exists for,
or tables that change in memory and are written in steps, which is the ring's design. The accesses do take over 8 s, so the watchdog is right.

**Test.** `TestNoBackgroundAccessToASlowDiskCountsAsHung`, and the script `table_write_back_counts_as_hung_disk`. The script now slows both disks, because a primary that alone is that slow hands over by design.
