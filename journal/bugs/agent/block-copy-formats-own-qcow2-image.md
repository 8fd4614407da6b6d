# A block copy formats its own qcow2 image

**Found by** a model tester.

**How it showed.** `virsh blockcopy` without `--reuse-external`, onto the image of a qcow2 disk or onto its backing image, reported success, and 9 of 32 MiB had other data.
With a raw target, all data was zeroed.

**Cause.** libvirt formats the target with `blockdev-create` before the job starts. `blockjob.Inspector` guards only the first data cluster and its L2 entry, so it admits the new header.
It also admits a raw target's zeroing of the header, if the guest's first data is not in the first 32 MiB of the image.

**Fix.** A modification that leaves a qcow2 image without its magic or its L1 table is a certain erasure (`Inspector.erasesHeader`). The driver of an open image sends none.
Other formats have [their own fix](formatted-target-erases-raw-disk.md).

**Cost.** A raw disk that begins with a qcow2 header counts as such an image. If the first modification of a connection overwrites that header, it waits or fails as a zeroing of a raw disk's start does.

**Test.** `TestOnlyAnErasureOfTheFirstDataIsCertain`, and the script `block_copy_formats_own_qcow2_image`, also with `--backing` and `--raw-target`.
