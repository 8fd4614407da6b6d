# A handover drops a half-closed NBD connection

**Found by** a model tester.

**How it showed.** A tool sent its last requests and `NBD_CMD_DISC` during an orderly restart of its agent. They failed, and the image stayed attached to the tool.

**Cause.** The keeper and both agents take `POLLRDHUP` for the end of a connection, although its input is unread.

**Fix.** They take only `POLLHUP` for that. A half-closed connection is still dropped beside another one of its attachment, whose writes the repeated requests could undo.

**What remains.** A connection whose `NBD_CMD_DISC` or end the stopping agent has already read is not passed on, so its unanswered requests fail.

**Test.** The script `handover_drops_half_closed_connection`.
