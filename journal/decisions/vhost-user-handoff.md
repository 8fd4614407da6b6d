# Migrating a guest whose agent may be dead

## Problem

Over NBD, QEMU flushes before the switchover and blocks if the agent is down. Over vhost-user it does neither. It also does not migrate the
inflight buffer: if it gets no answer to GET_VRING_BASE, it continues each ring at its used index. If request 2 has completed and request 1 has not,
the destination then repeats 2, whose descriptors the guest may have reused, and never runs 1.

## Options

| Option | Verdict |
|---|---|
| Always complete in order | No inflight buffer, and nothing to switch. But every write would wait behind the flush before it, and every read behind a slower one. Used for read-only disks, which have no attachment to ask, and for front ends without the buffer |
| Complete in order once QEMU enables the dirty log | Too late: the agent can die between the destination's open and the start of the migration |
| Reorder the available ring so that it lists exactly the unfinished requests | The device must not write that ring, and the swap is two stores, so a kill can lose a request |
| Switch when the client learns that it is write-through | It learns that at its next write, and earlier requests may still be overtaken then |
| The leader asks the holder after the destination has joined | Chosen |

The question comes after the join, so the holder is already write-through. Its answer includes a sync, which covers two cases that the
recall does not: records that a unit has rejected, and a fenced holder that has not seen the recall. It needs no stored state
on the servers, except for a restore, where no member is left to ask. For that the agent records an orderly end in the image, and any take clears it.

The rule is stricter than its model in two ways. A guest that was saved while its agent was dead cannot be restored even though its writes are
replayed, because its rings may have gaps; the model has no rings. And a silent write-through holder admits a further destination only if an earlier one vouches for it.

## A wrong guess

The first version refused a destination at ring start whenever the source's rings ran. QEMU starts the rings on a reconnection even if the
guest has migrated away, so a source agent that restarted just after the switchover would have revoked the only running copy. Exempting only
reconnections beside a destination missed a guest that is paused while its agent is down, and migrates later. Reconnected rings now count as running
once the guest has made a new request.

## A full pool

An I/O error makes ext4 drop dirty pages or abort its journal, so a request that gets `ENOSPC` waits. A prototype that simply held it
blocked QEMU's `stop`. Such a request now stays in the inflight buffer when the ring stops, and the next start repeats it. The agent
therefore ignores SET_VRING_BASE, and always starts from the used index and that buffer.
