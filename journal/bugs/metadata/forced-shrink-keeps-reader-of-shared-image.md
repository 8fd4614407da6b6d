# A forced shrink keeps the reader of a shared image (open)

A model tester found it.

**Symptom.** After a forced shrink and a growth, a read-only export of a shared image reads zeros without an error.

**Cause.** `revokeReaders` skips ordinary files, whose generation counts only the revocations of writers.

**Test.** `test/reproductions/testdata/forced_shrink_keeps_reader_of_shared_image.py`
