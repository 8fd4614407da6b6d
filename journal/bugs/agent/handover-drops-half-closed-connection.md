# A handover drops a half-closed NBD connection (open)

**Found by** a model tester.

**How it showed.** A tool sent its last requests and `NBD_CMD_DISC` during an orderly restart of its agent. They failed, and the image stayed attached to the tool.

**Cause.** The keeper and both agents take `POLLRDHUP` for the end of a connection, although its input is unread.

**Script.** `handover_drops_half_closed_connection`.
