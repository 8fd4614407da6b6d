# An agent's restart fails a QEMU without `reconnect-delay` (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** A write that QEMU starts while the agent is down gets `EIO`.

**Cause.** Without that option, QEMU fails requests while it has no connection. libvirt 9.0 does not pass it.

**Why it is open.** The agent would have to keep NBD connections open across its restart, with their protocol state. No fix was attempted when the script was written.

**Test.** The script `agent_restart_fails_guest_without_reconnect_delay`, as an expected failure.
