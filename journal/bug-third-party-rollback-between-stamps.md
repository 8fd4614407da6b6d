# A third-party unit's rollback between two stamps goes unnoticed (open)

A model tester of the fixes found it. The target returned on a copy taken after the latest stamp, and a guest read old data in place of a flushed
write.

**Cause.** Only the leader advances [the stamp](bug-third-party-old-disk-serves-stale-data.md), once a second. A host's flush leaves no witness on a
target that has no flush counter.

**Tried.** The stamp narrowed the window from any age to a second, or to a server outage.

**Left to try.** After a new login, a host compares a checksum of its last flushed block.

**Test.** The script `third_party_rollback_between_stamps`, as an expected failure.
