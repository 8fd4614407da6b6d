# Killing the agent with its keeper stalled a paused guest's disk (partly open)

Reproduced by the model that fixed the agent. The guest ran after its resume, and hung at the agent's next restart.

**Cause.** QEMU 7.2 [drops its handlers](../../decisions/vhost-user-reconnection.md) when the connection of stopped rings closes. Its socket still reconnects, but only a resume starts the rings.

**Fix.** Such a QEMU skips the handshake, so its connection has no back-end channel. The keeper then holds its running rings, [as for a migration](paused-migration-kills-only-copy.md), and QEMU needs no further reconnection.

**Test.** `TestConnectionIsKeptOnlyWhileAnotherSessionCouldContinueIt`, and the script `killed_agent_and_keeper_hang_paused_guest`.

**Cost.** Pausing such a guest blocks QEMU while its agent is down.

**Still open** (`--twice`): both processes are killed again while that guest runs. No process is left that has its memory, and QEMU sends nothing.
