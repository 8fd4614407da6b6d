# A forced shrink kept the reader of a shared image

A model tester found it.

**Symptom.** After a forced shrink and a growth, a read-only export of a shared image reads zeros without an error.

**Cause.** `revokeReaders` skips ordinary files, whose generation counts only the revocations of writers.

**Fix.** The readers of any file have their own generation, `File.ReaderGeneration`.

**Cost.** None.

**Test.** `test/reproductions/testdata/forced_shrink_keeps_reader_of_shared_image.py`
