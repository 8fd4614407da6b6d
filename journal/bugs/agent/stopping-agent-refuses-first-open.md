# A stopping agent called an export unknown

A model tester of the core saw it while agents were restarted under load. An open in progress got `NBD_REP_ERR_UNKNOWN` with "terminated signal received".

**Cause.** The stop failed the open, and that reply raced with the close of the socket.

**Fix.** An option that the stop interrupts gets no reply. The client sees the connection close, as after a crash, and has to connect again.

**Test.** `TestStoppingServerDoesNotCallAnExportUnknown`.

**Cost.** None.
