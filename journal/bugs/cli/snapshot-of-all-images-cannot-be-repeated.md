# --all could not be repeated for a guest with one snapshot

A model tester found it.

**Symptom.** Every repetition failed with "already exists".

**Cause.** A group kept the disks that had the snapshot.

**Fix.** It omits them. If the guest has changed such a disk since, the two snapshots would not match, so the error says to delete the first.

**Cost.** None.

**Test.** The script `snapshot_of_all_images_cannot_be_repeated`.
