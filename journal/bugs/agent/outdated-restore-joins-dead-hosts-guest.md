# An outdated NBD save was restored after a host's crash, or onto a recreated image

Found by a model tester of the fixes. In both cases the restored guest destroyed a file that a later run had synced.

**Cause.** [The check of the save's time](restored-guest-overwrites-later-saved-files.md) had two gaps. A crashed host's attachment is a silent member, so the restore
counted as its migration and was not checked. And an image that was deleted or renamed, and imported again, had no record of any write.

**Fix.** A known save time is checked unless a member is live. An image also records when it was created, or renamed before its first guest, and refuses older saves.
A shrink, after which the model tester saw a restore succeed too, counts as a write (`TestNBDRestoreIsRefusedOnAShrunkImage`).
Beside a live member nothing is checked, because the `exec:` command of a live migration may name an old file, such as a key. [A later fix](copied-save-overwrites-later-files.md) checks every larger file.

**Test.** `TestOutdatedNBDRestoreJoinsNoSilentMember` and `TestNBDRestoreIsRefusedOnAnotherImageOfTheSameName` in `test/agent`.

**Cost.** One stored field at cluster version 4. A save whose disk was imported afterwards needs the `incoming` tag.
