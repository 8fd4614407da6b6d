# Current hypervisors: handover of NBD connections, resize, memory slots

Until this change only QEMU 7.2 and libvirt 9.0 had run. A review of newer sources and five scripts had found that the documented command line
fails from QEMU 10.2, that an eighth or file-backed DIMM and libblkio fail, that an NBD guest misses a resize, and that libvirt 9.0 drops
`reconnect-delay`, so that every upgrade of the agent failed its guests' requests.

The wrong guess of earlier rounds was that no newer QEMU could be had: Debian 12 has none with libblkio, but its testing suite has QEMU 11.1.2,
libblkio 1.5.0 and libvirt 12.8. `.ci/with-current-hypervisors` lays their files over `/usr` in a mount namespace. A wrapper around the new loader
came first; it cannot serve libvirt, which finds its drivers by path.

## An agent's restart under a client that does not reconnect

| Option | Result |
|---|---|
| The hook refuses an NBD disk without a delay | It stops domains that start today, and cannot see a hot-plugged disk |
| Drain each connection, then pass its socket | It fails in an outage, in a partly read request, and with a client that does not read |
| Pass the socket with its unanswered requests and unwritten replies (chosen) | It needs no cooperation and no deadline |
| Leave each request in the socket until it is answered, which would survive a kill | A socket has one read position, so requests would complete in order, and 32 MiB do not fit. Not built |

The old agent duplicates the descriptor and closes its own, which is the one way to interrupt the event loop's reader and writer. Replies then fail
at the closed socket, and are collected. It waits up to 1 s for submitted requests, only because a repeated write to a shared image can fail.
A request that fails after the start of the shutdown is passed on instead, because the shutdown may be the cause: a closed connection fails its requests beside a sibling.

To the next agent the connection is a reconnection with resent requests, so every check of ownership and of resent writes applies unchanged. Three more were needed:

- It never creates an attachment. A tool without reconnection could not meet a lost record before, and would have continued from an outdated view.
- It is dropped if the client has closed it by then, because another connection may have overwritten its requests' ranges.
- The state is truncated before the first request, so a keeper that misses the release cannot have old writes repeated.

All clients are handed over, not only those without a delay: one path, and a backup survives an upgrade too. The cost is that a client of an agent that
never returns waits, and QEMU's monitor with it if it drains. The keeper therefore closes such a connection after 10 minutes.
It does so at once if its socket is deleted, since no agent can then reach it ([release check](../release-check.md#the-last-repetition)).

## A resize over NBD

NBD has no notification. Accepting writes beyond the announced size would resume a qcow2 guest, but QEMU then aborts at a read of that range.
So the connection must end. Without `reconnect-delay` that fails a request, hence the agent does it only on the evidence of the command line.
Ending it at the first write beyond the size needs no evidence, but turns a pause (`ENOSPC`) into `EIO` for such a guest. A restart of the agent no longer makes
anybody reconnect, so `agent reconnect` replaces it for hot-plugged disks. QEMU reconnects only at its next request.

## Memory slots

With `CONFIGURE_MEM_SLOTS` QEMU sends only differences, even when it starts the rings again. That broke two assumptions:

- The keeper's idle connection needed no settings. It now carries the slots.
- QEMU 7.2 continues without a handshake after it has lost both processes in a pause. With slots it would then send no memory at all. So a QEMU
  is offered slots only if its command line has `maxmem` or over 4 backends, and all other guests keep that recovery.

A ring whose region is removed waits, because QEMU changes a region by removing and adding it.

## File-backed memory

libblkio's memfds are unsealed too. Memory that can shrink takes the path of huge pages: a bounce buffer, and every access under a fault handler.

Requiring a seal had also kept out `memory-backend-file`, whose default is `share=off`. QEMU 7.2 passes that file all the same, and the agent would
save its stale contents in place of the guest's data, with no error. QEMU 11.1 withholds it. Nothing in the file tells how another process has mapped it, so the agent
reads `/proc/PID/maps`, and refuses unsealed memory if it cannot. The packaged service cannot: `CAP_SYS_PTRACE` would make the agent equal to root, so that
is the operator's choice.

A model tester then found that the check covered only a process with one of QEMU's names, so a renamed QEMU got its private file mapped, which 0.3.0 had refused.
Every front end is now checked, and only a memfd passes without evidence. It also confirmed that 0.3.0 maps a sealed memfd with `share=off`
(`rw-p` in QEMU, `rw-s` in the agent). An agent that cannot read the mappings now refuses a QEMU with such a backend on its command line. For a hot-plugged one:

| Option | Why not |
|---|---|
| Refuse all memory that the command line does not explain | Every hot-plugged DIMM would stall its guest's disks, also those that run under 0.3.0 |
| Try `F_SEAL_WRITE`, which fails beside a shared mapping | QEMU sets `F_SEAL_SEAL` |
| Compare the sizes in `/proc/PID/status`, which anybody may read | QEMU's own private memory exceeds a small DIMM |
| Ask the agent's own `/proc/self/pagemap` whether another process maps the page | Tried with two processes on one memfd. A private page that the peer had written was exclusive and zero, like a shared page that it had not touched. A private page that it had read looked shared |

## What QEMU 11.1.2 and libvirt 12.8 showed

155 of the 167 tests of `test/agent` passed in one run each. The other 12 are among those in `only_qemu_7.txt`, with their causes. Two findings concern the product:

- libvirt now reads every save through its I/O helper. A save that fits the helper's pipe of 1 MiB is closed before the hook runs, so the hook finds none.
  Such a managed save is refused over NBD, and such a restore once passed as a concurrent, refused migration. The first guess was a change in the state file. With 1 GiB of
  memory, whose empty pages alone exceed the pipe, all those tests pass, so they use that size there.
- QEMU ends with SIGSEGV if a vhost-user guest is paused and saved without its agent. The keeper cannot prevent it, because it does not hold running rings.

## Not built

Postcopy (`PAGEFAULT`) and `inflight-migration`. A ring's stop still waits for its requests in an outage, because the guest could otherwise reuse their buffers.

## A zeroing returns no space

1f91d290 made a zeroing that allows holes a discard, and is undone. A discard needs the leader, and a mounted ext4 sends such zeroings, probably for its inode tables.
A guest on a host that was cut off from the servers then hung in its journal, where it had kept writing before. `TestTakeoverKeepsEverySyncedFile` met that once, with a zeroing of 512 KiB.
Returning the space needs a zeroing on the unit first, and a discard that nobody waits for. The image's close [now sends that](../bugs/agent/unmapping-zero-write-keeps-space.md).
