# A snapshot during a forced deletion ends the guest and keeps the image

A model tester reproduced it.

**Symptom.** A snapshot is waiting for a paused agent when `image delete --force` starts. The deletion revokes the guest, and is then refused because of the snapshot.

**Cause.** `checkForcedCommand` in `internal/server/adminapi/images.go` checks a copy of the state before the revocation, and nothing keeps a snapshot from committing in between.

**Fix.** `runIfAccepted` holds the image's snapshot lock from the check to the change, so a forced deletion, shrink or rename waits for a snapshot that is being taken. The layer lock would also have made it wait for a relocation from a lost unit.

**Test.** `test/reproductions/testdata/snapshot_during_forced_delete_ends_guest.py`
