# A replaced read-only disk refused a current guest

Found by a model tester of the fixes, as two regressions of [the check of such disks](../unit/restore-ignores-replaced-unattached-disk.md).

| Trigger | Cause | Fix |
|---|---|---|
| A saved guest's read-only vhost-user image is imported again with equal bytes | Only an export name could override the refusal | An `--incoming` socket of another of its disks does |
| `--hot-plug`: a restored guest changes that medium before its first write | The socket is still on QEMU's command line | A disk is checked only until its process has passed once |

**Test.** The script `read_only_disk_refuses_current_guest`, which now tries that socket.

**Limit.** A restarted agent checks the disk again.
