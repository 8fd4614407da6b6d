# Release 0.2.0 left stale data on thin third-party units (in the fault model)

Reproduced by the model that fixed the restore. [A related entry](../restore/limits-of-a-restore.md) has its cause, and why it stays.

**Test.** The script `old_release_leaves_stale_data_on_thin_unit`, as an expected failure.

**Checked again.** If the script's guest had itself written the deleted image's bytes to the second block, on a target that zeroes correctly, the disk, the reuse log and
the extent map would be the same. Any repair that zeroes that block therefore erases a saved write in the other case.

A third review looked for other evidence. Release 0.2.0 kept no checksum or per-block write record on a third-party unit, and the deleted image's bytes are stored nowhere else to compare with.
Its reuse log can show that a range had an earlier owner, but not which of its blocks the new owner has written. Nothing is left to try.
