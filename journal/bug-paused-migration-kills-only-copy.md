# A guest that migrates into a pause can be lost

A model tester of the connectors found it. It is **still open**. The source's agent was down at the switchover of `virsh migrate --live --suspend`.
The migration succeeded, libvirt ended the source, and at `virsh resume` the agent killed the only QEMU. No saved data was lost.

**Cause.** That copy's memory [may be incomplete](bug-agent-restart-corrupts-migrating-guest.md), so it must not run. But QEMU sends its back end nothing between the open and the resume,
and libvirt calls no hook at the switchover, so the refusal follows the source's end.

Three designs were reasoned through, and the first half of the last one was built.

| Design | Problem |
|---|---|
| Admit the guest | It may run with corrupt memory |
| The destination polls, and kills its QEMU once the source's agent is silent | It misses a death just before the switchover, and kills an intact only copy after a death just behind it |
| `keep-connections` holds a migrating guest's connection, so that the switchover waits | It would work, but the next agent must then take over running rings: their memory, dirty log, eventfds and an unanswered message |

With that prototype the switchover did wait for the agent, also without `--suspend`. But the next agent had no guest memory, and answered the stop with ring index 0.
The paused guest was still lost, and a running one's destination exited with "Guest index inconsistent with Host index". The takeover needs a new keeper protocol, so the prototype was discarded.

**Test.** The script `paused_migration_kills_only_copy` is an expected failure.
