# A forced rollback changed an image under its reader

A model tester found it.

**Symptom.** A read-only export continued with the snapshot's data, so an overlay mixed two states of its base.

**Cause.** A rollback revoked only attachments.

**Fix.** A rollback or a shrink revokes the readers' opens, and raises their generation. A reader compares that at each later OPEN, and whenever another File on its client opens the image, whose layout it would share.

**Cost.** One more call to open a reader.

**Test.** The script `forced_rollback_changes_image_under_reader`, and `TestUsers/ForcedRollbackRevokesReaders`.
