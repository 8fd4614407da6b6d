# An old disk with a former `cluster.secret` gave an image another's data

Found by reading the fix of [the replaced secret](replaced-secret-makes-restore-erase-images.md), and then reproduced.

**Symptom.** A restore with `--old-replica` and `--accept-data-loss` used a disk from before a change of the secret. An image read the data of a deleted one, whose blocks it had got since.

**Cause.** Only the label says which zeroings a disk lacks, and it could not be decrypted. The restore then unmapped nothing.

**Fix.** Each block of a label ends with an unencrypted copy of its zeroing stamp. It has only two positions of the archive, and is used only if no version can be decrypted.
Unmapping every block that the metadata lists as zeroed would need no format, but erases the intact images too.

**Cost.** 24 bytes in the padding of the label, which release 0.4.0 ignores.

**What stays open.** A label that 0.4.0 wrote has no copy. Its disk has a flush counter, but that release recorded none with a zeroing, so nothing relates the two.

A second reader has checked that: the disks from before and after a zeroing differ only in that label and in data that a guest could have written.

**Test.** `TestLabelOfAnotherKeyHasItsZeroingStamp`, and the script `old_disk_with_former_secret_exposes_other_image`.
