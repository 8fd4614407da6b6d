# A failed attach created its socket after a detach

A model tester of the guards found it. In a server outage `agent attach` failed and `agent detach` found no socket. When the server returned, the
socket appeared.

**Cause.** The agent waited for the image's id with its own context, not the caller's.

**Fix.** A call ends with its control connection, and a detach cancels the running attaches that it selects. The last check is under the lock that
creates the socket.

**Test.** `TestAttachThatFailedOrWasDetachedCreatesNoSocketLater`.

**Cost.** None. Nothing else was tried.
