# Silently aborted commands stall unit

A model tester found it in 0.4.0.

**Trigger.** A target with TAS = 0 is reset while commands are queued, and keeps answering pings.

**Symptom.** The unit stays out of service.

**Cause.** The initiator has no timeout for a command, only for silence, and `probePortal` waits for its aborted TEST UNIT READY for ever.

**Fix.** After each 2 s without a status, a session to a third-party target sends TEST UNIT READY. A unit attention for a reset or for cleared commands ends the session if another
command is outstanding. A timeout for commands was rejected, because it takes a slow target for a dead one.

**Cost.** One more command for each 2 s of a stall.

**Test.** `TestSilentlyAbortedCommandEndsTheSession`, and the script `silently_aborted_commands_stall_unit`.
