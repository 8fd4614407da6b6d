# A zeroing that allows holes frees no space

**Found by** a model tester.

**Symptom.** After `qemu-img convert -n` of an empty file onto a full image, all of it is still allocated, and reported as data.

**Cause.** WRITE_ZEROES zeroes the blocks on the unit, and keeps their extents. Only a discard frees them.

**Fix.** The client lists what an NBD zeroing of at least 1 MiB without NO_HOLE has zeroed, removes what is written or allocated later, and frees the rest at the image's close.
[Treating it as a discard](../../decisions/current-hypervisors.md#a-zeroing-returns-no-space) made guests depend on the leader, and was undone. Freeing after a pause has the same fault,
since the next write there needs a server. A recall does not free the list either, because a migration's guest waits for it.

**Cost.** No I/O while the image is open, and one search of a list of at most 1,024 ranges per write. The close takes a Raft round per 32 ranges, and at most 3 s more while a unit is down.

**What remains.** Nothing is freed while the guest runs, nor after a recall, a fence or a restart of its agent. A vhost-user disk does not offer to unmap.

**Test.** The subtest `UnusedRanges` in `client`, and the script `unmapping_zero_write_keeps_space`.
