# Release 0.2.0 left stale data on thin third-party units (open)

Reproduced by the model that fixed the restore. [A related entry](bug-limits-of-a-restore.md) has its cause, and why it stays.

**Test.** The script `old_release_leaves_stale_data_on_thin_unit`, as an expected failure.
