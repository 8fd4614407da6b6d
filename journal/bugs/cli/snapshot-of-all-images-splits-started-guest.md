# --all took a started guest's disks at different moments

A model tester found it.

**Symptom.** The command exited with 0, and one disk's snapshot was about 280 saved writes ahead of the other's.

**Cause.** The groups were planned once, before the guest started.

**Fix.** The leader forms each group when its turn comes. The commit checks that every other disk of the guest is in the group, or has not changed since its own snapshot of that name.

**Cost.** Each snapshot of a running guest scans the attachments three times. The first write through the server after a snapshot takes a log entry.

**Test.** The script `snapshot_of_all_images_splits_started_guest`, and `TestSnapshotsOfAGuestShowOneMoment`.
