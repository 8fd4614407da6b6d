# --all skipped a renamed image

A model tester found it.

**Symptom.** The command exited with 0, and an image that was renamed meanwhile had no snapshot.

**Cause.** The plan had only names, and "not found" counted as a deletion.

**Fix.** The plan has the images' ids.

**Cost.** None.

**Test.** The script `snapshot_of_all_images_skips_renamed_image`, and `TestPlannedSnapshotFollowsItsImageAndGuest`.
