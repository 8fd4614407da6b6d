# A store without its key started

**Found by** a model tester.

**Symptom.** With both key files deleted and `store.json` corrupt, a unit started, failed every read, and replaced the last copy of its key.

**Cause.** It took the store for one of an earlier release.

**Fix.** A corrupt manifest that names a key is never rebuilt without it.

**Test.** `TestKeySurvivesTheCorruptionOfAllButOneCopy`, and `store_without_key_starts.py`.

**Cost.** None.
