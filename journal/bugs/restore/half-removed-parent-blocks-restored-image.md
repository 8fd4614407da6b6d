# A restored image stayed blocked under a half-removed layer

Known from the code. About one in 150 random restores of the metadata's model reached it.

**Symptom.** A restore from a backup or an old disk gave an image a head whose nearest ancestor one unit had begun to remove. The image never became available.

**Cause.** The unit refuses a new child of a deleted row with pages, and the cleanup removes no layer until the head is on all units.

**Fix.** The leader first finishes the removal of that row's pages.

**Cost.** One GET LAYERS for each unit of a rollback.

**Test.** `TestNewHeadUnderAHalfRemovedLayerBecomesReadable`.
