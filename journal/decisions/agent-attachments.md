# How long an attachment lasts

NBD has no message for a migration's switchover, and QEMU reconnects by name after an agent restart. The agent must let a guest
resume, yet never let a guest that lost its image take it back by reconnecting. These options were reasoned through, not measured.

| An attachment is | Fails when |
|---|---|
| A connection | A barred QEMU reconnects, is now the newest attachment, and takes the image from the running guest |
| A host | A guest migrates away and back, or two QEMUs on one host hand over |
| A process, until it exits | A hot-unplugged disk cannot be deleted while its guest runs |
| A process, until it exits or closes in order without having been refused | Chosen |

Three mistakes followed, none found by the agent's own tests.

- We assumed that closing a file detaches it. It must not, or an agent's shutdown would forget who is barred. Detaching is now a
  separate call, and a record on disk lets the next agent make it for a process that has exited meanwhile.
- Random fault runs killed an agent between an orderly close and its detach, once in about 150 runs. The next agent resumed the
  attachment, and the image stayed in use. The record now says that it is ending.
- A review found that resuming by name could give an old guest a *new* image of the same name, after a delete and a create
  while the agent was down. The record now holds the file id.

## A detach that overlaps a restart

4 of 25 fault runs over vhost-user failed, one with 82 reported violations. In all four, an agent restarted between a disk's use and the detach of
its socket. A detach ended an attachment only if *this* agent had seen the unplug, which it kept in memory, and an attachment's key did not include its socket.
So the process's next disk, on a new socket, got the old, yielded attachment: it took nothing, its reads succeeded, and its writes failed. In the run with
violations, the servers' events show no takeover for that disk, so the holder rightly went on saving writes, which the checker expected the new disk to have read.

| Option | Result |
|---|---|
| Record the unplug on disk | Not enough: a close while the agent is dead is never seen |
| End the attachment at the detach, and treat the next connection as new | Unsafe. QEMU retries its old path for ever, so a guest that lost the image would take it back with an outdated view |
| Tell a new device by `GET_INFLIGHT_FD` | It arrives after the open has taken the image, a device reset sends it too, and NBD has no such message |
| Refuse the process | Safe, but the disk cannot be plugged in again |
| Refuse it at the old path, and let `attach` print another | Chosen. Only a new device can know the new path |

The decision to end uses only what every agent can read: there is no connection, and no socket record. `attach` waits for it before it creates a record at that path.
The default path is still created, because scripts start other processes with it.

## One failure of the migration test

In about 370 emulated migrations, one ended with a segmentation fault of a guest shell command. That program runs from guest memory,
not from the disk, so we attribute it to QEMU 7.2's dirty page tracking under emulation, and gave the guest a memory size that avoids
its fast path. This is not proven: 180 further migrations passed with that change, and 180 without.
