# A failing secondary replaced a healthy primary

**Found by** a model tester of the core.

**Symptom.** A secondary with a hung disk was promoted after a reset connection or a restart of the primary. Once that disk was replaced, the intact
replica could not serve.

**Cause.** A login waits for the secondary, and the leader blamed the primary's portal. It then took a status, which needs no disk, as proof that the
secondary works. A hung primary could drop a healthy secondary in the same way.

**Fix.** Before the in-sync set shrinks, the remaining replica must complete a write and a flush. After 5 s its disk counts as hung, and the other is
chosen. A primary reports that it waits for its peer, and is not blamed meanwhile.

`unit remove-replica` makes the same check. A secondary also saves its role before it accepts a stream: in our first version the hung one
rejoined at once, and stalled the primary for 15 s more.

**Test.** `TestPrimaryIsNotRemovedBesideASecondaryWithAHungDisk`, `TestSecondaryWithAHungDiskIsNotPromoted`, `TestPlanReplicaSet`.

**Cost.** Each failover takes one more request and up to three more syncs. Replicas of an earlier release are not checked.

**Rejected, and what remains.** A disk that fails after the check still leaves the other replica out of sync.
