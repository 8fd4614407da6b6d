# A guest was restored on a replaced shared or read-only disk

Found by a model tester of the connectors. After `virsh managedsave` and `image import --overwrite`, the restored guest destroyed a file of the new shared image, or read another file's bytes from a read-only one.

**Cause.** Only the admission of an attachment checked the save, and these disks have none.

**Fix.** Each file records its last rename or shrink. For either protocol, the agent has the leader compare that and the creation with the save's age (`CHECK_NAMING`).
A rename that is undone [at once](../agent/rename-back-admits-save-of-other-image.md) does not count. Nor do writes, which a running guest sees on such a disk too.

**Test.** `TestRestoreIsRefusedOnAReplacedDiskWithoutAnAttachment`, and the script `restore_ignores_replaced_unattached_disk`.

**Cost.** 24 bytes for each file, and cluster version 5. An image that was replaced by an equal one needs the `incoming` tag.

**Limits.** These guests report no run, so the check compares clocks. It admits a save that the agent cannot find, which looks like a live migration.
