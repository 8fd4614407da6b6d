# Silently aborted commands stall unit (open)

A model tester found it in 0.4.0.

**Trigger.** A target with TAS = 0 is reset while commands are queued, and keeps answering pings.

**Symptom.** The unit stays out of service.

**Cause.** The initiator has no timeout for a command, only for silence, and `probePortal` waits for its aborted TEST UNIT READY for ever.

**Test.** The script `silently_aborted_commands_stall_unit`.
