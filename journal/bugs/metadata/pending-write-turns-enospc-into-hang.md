# A deleted file on a silent unit turned ENOSPC into a wait

A model tester of the core found it in 0.3.0~pre2. In a full pool, a guest on a healthy unit waited for the space of a deleted file, whose reclaim waited for a mediated write to a silent unit.

**Cause.** The state machine knows a file's layouts but not the leader's holds, and took a deleted file without layouts for reclaimable.

**Fix.** From cluster version 4, space is on its way back only if every unit of the deleted file is in service.

**Test.** `TestDeletedFileOnASuspendedUnitDelaysNoAllocation`.

**It returned in 0.3.0~pre4.** Since 0174185, a write reads its range before it sends data. That read fails with its session, so the write gets a delay status and
releases the file, and the reclaim succeeds. The pool's only free blocks were then on the silent unit, and first writes waited for it. The script failed in only 2 of 4 runs,
because its write raced the search for deleted files, which runs every 100 ms. With a pause of 1 s it fails on 0174185 and passes on its parent.
`--without-write` fails on both, so the first fix had depended on the hold of the write.

**Second fix.** The leader starts no reclaim of a file whose storage is all on units that are out of service and not draining. Those blocks could be neither
zeroed nor allocated. The reclaim starts when a unit returns, and `unit remove` drops the extents itself. The state machine is unchanged.

**Second test.** `TestDeletionOnAUnitOutOfServiceKeepsENOSPC`, and the script with both variants.

**Not changed.** If blocks were free before their unit went out of service, and no others are, a first write waits for that unit. `ENOSPC` would break the promises that it
means no block is left and that an outage fails no request, and QEMU would pause the guest until an operator resumes it. `status` now names that wait.

**Cost.** `ENOSPC` can precede the reclaim of such a file by a moment. The file counts as allocated, and its layouts are not recalled, until the unit returns.
