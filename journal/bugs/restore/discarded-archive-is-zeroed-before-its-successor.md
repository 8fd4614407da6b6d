# No archive was readable just after `--discard-later-changes`

Seen twice by a model tester, and then reproduced in virtual time.

**Symptom.** The servers were lost again within 2 s of their start. The next restore found no archive. With the backup it needed `--accept-data-loss`, since only the discarded archive had listed the reused blocks.

**Cause.** That restore freed every archive area, and a new area needs zeroed space. So the zeroing destroyed the old archive before the new one existed.

**Fix.** The restored state takes over the areas and members of the discarded archive, as any other restore does. The zeroing then waits for the new snapshot.

**Cost.** None. Until that snapshot exists, a further restore needs the backup and the flag again, or it replays the discarded changes.

**Test.** `TestArchiveStaysReadableAfterLaterChangesAreDiscarded`.
