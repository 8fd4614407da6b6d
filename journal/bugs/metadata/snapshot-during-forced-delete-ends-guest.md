# A snapshot during a forced deletion ends the guest and keeps the image (open)

A model tester reproduced it.

**Symptom.** A snapshot is waiting for a paused agent when `image delete --force` starts. The deletion revokes the guest, and is then refused because of the snapshot.

**Cause.** `checkForcedCommand` in `internal/server/adminapi/images.go` checks a copy of the state before the revocation, and nothing keeps a snapshot from committing in between.

**Test.** `test/reproductions/testdata/snapshot_during_forced_delete_ends_guest.py`
