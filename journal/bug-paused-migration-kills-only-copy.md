# A guest that migrates into a pause can be lost

A model tester of the connectors found it. It is **still open**. The source's agent was down at the switchover of `virsh migrate --live --suspend`.
The migration succeeded, libvirt ended the source, and at `virsh resume` the agent killed the only QEMU. No saved data was lost.

**Cause.** That copy's memory [may be incomplete](bug-agent-restart-corrupts-migrating-guest.md), so it must not run. But QEMU sends its back end nothing between the open and the resume,
and libvirt calls no hook at the switchover, so the refusal follows the source's end.

Three designs were reasoned through, and none was built.

| Design | Problem |
|---|---|
| Admit the guest | It may run with corrupt memory |
| The destination polls, and kills its QEMU once the source's agent is silent | It misses a death just before the switchover, and kills an intact only copy after a death just behind it |
| `keep-connections` holds a migrating guest's connection, so that the switchover waits | It would work, but the next agent must then take over running rings: their memory, dirty log, eventfds and an unanswered message |

**Test.** The script `paused_migration_kills_only_copy` is an expected failure.
