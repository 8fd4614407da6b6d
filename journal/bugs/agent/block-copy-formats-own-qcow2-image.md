# A block copy formats its own qcow2 image (open)

**Found by** a model tester.

**How it showed.** `virsh blockcopy` without `--reuse-external`, onto the image of a qcow2 disk or onto its backing image, reported success, and 9 of 32 MiB had other data.
With a raw target, all data was zeroed.

**Cause.** libvirt formats the target with `blockdev-create` before the job starts. `blockjob.Inspector` guards only the first data cluster and its L2 entry, so it admits the new header.
It also admits a raw target's zeroing of the header, if the guest's first data is not in the first 32 MiB of the image.

**Script.** `block_copy_formats_own_qcow2_image`, also with `--backing` and `--raw-target`.
