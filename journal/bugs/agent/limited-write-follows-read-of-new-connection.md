# A limited write of a closed connection follows a read of the next one (open)

A model tester found it.

**Symptom.** With a write limit, a process closes or half-closes an NBD connection with unanswered writes. Its next connection flushes and reads the old data, and later reads those writes.

**Cause.** The order of connections relies on their common `client.File`. The throttle is before that, and lets reads and flushes pass waiting writes.

**Test.** `test/reproductions/testdata/limited_write_follows_read_of_new_connection.py`
