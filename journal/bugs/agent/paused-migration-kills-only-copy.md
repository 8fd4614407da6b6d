# A guest that migrates into a pause was lost (partly open)

A model tester of the connectors found it. The source's agent was down at the switchover of `virsh migrate --live --suspend`.
The migration succeeded, libvirt ended the source, and at `virsh resume` the agent killed the only QEMU. No saved data was lost.

**Cause.** That copy's memory [may be incomplete](agent-restart-corrupts-migrating-guest.md), so it must not run. But QEMU sends its back end nothing between the open and the resume,
and libvirt calls no hook at the switchover, so the refusal follows the source's end.

Three designs were reasoned through, and at first only half of the last one was built.

| Design | Problem |
|---|---|
| Admit the guest | It may run with corrupt memory |
| The destination polls, and kills its QEMU once the source's agent is silent | It misses a death just before the switchover, and kills an intact only copy after a death just behind it |
| `keep-connections` holds a migrating guest's connection, so that the switchover waits | It would work, but the next agent must then take over running rings: their memory, dirty log, eventfds and an unanswered message |

With that prototype the switchover did wait for the agent, also without `--suspend`. But the next agent had no guest memory, and answered the stop with ring index 0.
The paused guest was still lost, and a running one's destination exited with "Guest index inconsistent with Host index".

**Fix.** While the dirty log is on, the keeper also holds the session's settings, as the messages that would recreate them, with their descriptors. They wait unread in a socket,
which is one more file to the keeper, so a keeper of an earlier release serves. The next agent peeks at them, applies them, and then reads the message that QEMU waits on.
QEMU never sees a disconnection, so it keeps its log, and memory need not be sent again. The order marker tells that the unfinished requests are a suffix, so the stop need not wait for them.
A running guest's migration now succeeds too, where it was refused.

**Test.** `TestNextSessionContinuesMigratingRings` in `internal/vhostuser`, `TestVhostUserMigrationSurvivesFaults`, and the script, which now restarts the agent while the switchover waits.
The tests of the refusal kill the keeper too.

**Cost.** The guest and QEMU's monitor stand still from the switchover until an agent runs. A connection keeps up to ten more descriptors open.

**Still open** (`--keeper`): QEMU has no connection at the switchover, because both processes were killed, or the agent died between the destination's open and the start of the log.
Nothing on the source can then delay QEMU, and the first two designs fail as before.

Three more designs were reasoned through, and none was built.

| Design | Problem |
|---|---|
| Kill the destination only while its QEMU still receives memory, when the source certainly exists | The agent cannot see QEMU's descriptors, and QEMU 7.2 sends a back end nothing while it loads a paused guest |
| Kill it once the source's agent is silent, unless the keeper holds the source's connection | The servers cannot ask a keeper. And the packaged agent returns within seconds, so this case needs a death just before the switchover, which polling misses |
| Let systemd hold the listening socket, so that QEMU's reconnection blocks | QEMU reconnects only after a second, so the switchover can still come first |
