# Release 0.2.0 left stale data on thin third-party units (open)

Reproduced by the model that fixed the restore. [A related entry](bug-limits-of-a-restore.md) has its cause, and why it stays.

**Test.** The script `old_release_leaves_stale_data_on_thin_unit`, as an expected failure.

**Checked again.** If the script's guest had itself written the deleted image's bytes to the second block, on a target that zeroes correctly, the disk, the reuse log and
the extent map would be the same. Any repair that zeroes that block therefore erases a saved write in the other case.
