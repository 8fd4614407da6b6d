# A starved ring hung flushes and reads

A model tester found it in 0.4.0.

**Trigger.** A `ring` store's file system fills, and has `bigalloc` or an extent size hint, or another program takes each free block.

**Symptom.** Flushes, reads, fences and SIGTERM hung, also after a restart, while `status` was healthy.

**Cause.** There were two.

- The reserve held 4 KiB for a first write, whatever the file system allocates for it. The sweep then had no space, and the log filled.
- Each flush appends a record with its counter, and waited without end for a slot.

**Fix.** A start measures the file system's cluster with a file of one block, because `statfs` reports neither setting. The reserve holds a whole cluster once for all unswept first writes in it,
and likewise for the table and the directory. That is too much for a cluster that has its space already, so a first write that finds the disk full has the log swept before it fails.

While the log can free no slot, a record without changes goes to the checkpoint, whose files are preallocated. It has always had the durable head, so the format is unchanged.

**Rejected.** A whole cluster for each block would make a sequential import reserve 256 times its size under a hint of 1 MiB.

**What stays open.** A program that takes the space which the reserve gives back still fills the log, and overwrites and discards then get `ENOSPC` until it releases some. No call moves free space between two files in one step.
A discard needs a slot for each MiB, and frees space only when it reaches the tail. Reserved slots and a punch ahead of the tail would free about 250 MiB, which that program would take too, and the rebuild of a table page needs the punched data. They were not built.

**A suspected stop at an `ENOSPC` of a write-back** did not reproduce. Random first writes, overwrites, discards and flushes ran for 40 s on each of ext4, `bigalloc`, XFS and XFS with a hint, alone and beside such a program.
No store failed, and alone none refused an overwrite or a discard. A failed write-back does stop a store, as a failed sync must.

**Cost.** With clusters of one block, a first write has one more comparison, and an overwrite none. Otherwise it updates a map. A flush of a starved store writes three checkpoints, and waits for two syncs in a row.

**Test.** `TestExhaustedLogCompletesEveryFlush`, `TestReserveChargesEachClusterOnce`, `TestRingThatScatteredWritesFillAcceptsOverwritesWithLargeClusters`, and the script `starved_ring_hangs_flushes_and_reads`.
Its set-up wrote more than the file system can hold, which is now refused, so it stops at the first `ENOSPC`.
