# An unreadable stamp keeps a third-party unit out of service (open)

A model tester of the fixes found it. It came with [the verification of third-party units](bug-third-party-old-disk-serves-stale-data.md), which stays
because the bugs that it fixes lose data.

**Cause.** The verification fails on any read error in the stamp or the newest reuse record, and the leader writes the stamp only after verifying.

**Left to try.** Accept either of the two as proof when the other is unreadable, and let the operator acknowledge the disk. Nothing has been tried
yet.

**Test.** The script `unreadable_stamp_disables_third_party_unit`, as an expected failure.
