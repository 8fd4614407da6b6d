# A flipped bit near the end of a server's log (no loss)

A model tester suspected it, and another model scripted it.

**Suspicion.** Pebble takes a damaged record near the end of its log for a torn write, and drops it and all later ones, although they were synced.

**Result.** It does, and the disk then equals an old one. The only server of a cluster refused to vote, because its runtime directory had a later entry. After a reboot it led, found the unit's archive ahead, and stopped its replies about files.
`recover` advised a restore both times, which loses nothing. So no change was needed.

**Test.** The script `corrupt_log_tail_loses_command`, also with `--reboot`.
