# A restore refuses an outdated secondary that is no slot

A model tester found it by reading `acceptOldDisks`.

**Symptom.** A primary's disk was lost while its secondary lacked one block. `recover` advised deleting the unit's images. The restore refused that secondary despite `--old-replica`, and advised `--lost-unit`.
In a cluster with slots, the same commands named the copy and used it.

**Cause.** `checkCopy` returns `errSuperseded` for a replica that had left the in-sync set, and `isOutdatedSlotCopy` lifts that only for a slot. The advice of `recover` also looks only at slots. No cluster of an earlier release has any.

**Fix.** `--old-replica` also accepts an intact member of the unit's record that was out of sync. The restore's refusal and `recover` name that flag. A copy that has begun a resynchronization still needs `--accept-data-loss`.

**Test.** `TestOldReplicaAcceptsOnlyAnIntactMemberThatWasOutOfSync`, and the script `restore_refuses_outdated_secondary`.
