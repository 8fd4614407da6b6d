# A limited write of a closed connection follows a read of the next one

A model tester found it.

**Symptom.** With a write limit, a process closes or half-closes an NBD connection with unanswered writes. Its next connection flushes and reads the old data, and later reads those writes.

**Cause.** The order of connections relies on their common `client.File`. The throttle is before that, and lets reads and flushes pass waiting writes.

**Fix.** When a client has shut a connection down, the throttle releases what waits, and starts it before any later request, a flush included.
Making later reads wait instead would have stalled a reconnected guest for its whole backlog, which it also resends.

**Cost.** A process, but not its guest, can exceed its limits by shutting connections down. Those requests still count. It was in no release.

**Test.** `test/reproductions/testdata/limited_write_follows_read_of_new_connection.py`
