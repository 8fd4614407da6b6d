# QEMU loses its reconnection while a guest is paused

## Problem

Killing the destination's agent during a migration hung the guest's disk after the switchover, with `vhost start failed` from QEMU 7.2.22.
A shorter test showed the cause: pause a guest, restart the agent, resume, and restart the agent again. The guest ran after the first restart,
and hung at the second. When a connection closes, QEMU removes its event handlers and schedules a clean-up that installs them again. That clean-up
does nothing if the device is stopped. QEMU then believes forever that it is connected. Its socket still reconnects, but nothing starts the rings.

## Options

| Option | Verdict |
|---|---|
| Close a reconnection that stays silent, so that QEMU starts over | Written first, on the wrong guess that QEMU ignores the close only while paused. Its handlers are gone, so it ignores every later one too |
| Document it | An upgrade of the agent would arm a hang in every paused or incoming guest |
| systemd's file descriptor store | Covers only the package, and not `systemctl stop` followed by `start` |
| A process that holds every connection | QEMU would not see the agent's death, so the next agent would need the guest's memory and ring state too. A message that was read and not answered would hang QEMU |
| A process that holds only idle connections | Chosen |

A connection is idle from its handshake until the first SET_FEATURES, and again after the last GET_VRING_BASE. QEMU sends all its settings
before it starts a ring, so the next agent needs only the socket and the back-end channel. The agent takes a connection back before it reads a message,
so a held connection never has an unanswered one. A running guest's connection is not held, [except in a migration](../bugs/agent/paused-migration-kills-only-copy.md): there QEMU's own reconnection works.

What remains is a kill during the few milliseconds of a handshake or a ring start.
