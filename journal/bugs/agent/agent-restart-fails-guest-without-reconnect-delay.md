# An agent's restart fails a QEMU without `reconnect-delay` (partly open)

Known from the code or the design, and reproduced by a model.

**Symptom.** A write that QEMU starts while the agent is down gets `EIO`.

**Cause.** Without that option, QEMU fails requests while it has no connection. libvirt 9.0 does not pass it.

**Fix.** An agent that stops in order [hands its NBD connections over](../../decisions/current-hypervisors.md) to the next.

**Still open** (`--kill`): a killed agent hands nothing over.

**Test.** The script `agent_restart_fails_guest_without_reconnect_delay`.
