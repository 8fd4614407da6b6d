# A block copy erased the backing image of its source

A model tester found it.

**Symptom.** `virsh blockcopy` of an overlay into its backing image zeroed that, copied the zeros, and reported success.

**Cause.** The guard ignored the QEMU's read-only attachments.

**Fix.** Every node of that QEMU on the image counts.

**Cost.** A guest with one image as both a read-only and a writable disk is refused a first write that looks like a job's.

**Test.** The script `block_copy_erases_own_backing_image`.
