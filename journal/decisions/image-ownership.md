# Image ownership

## Problem

Release 0.2.0 let the first write of a newer attachment take an image. Independent checks reproduced two kinds of failure.

- A guest restarted after its host was cut off from the servers read its journal while the old guest still wrote. Between 3 and 8 of 200 fsynced files vanished.
- Any stray writer ended a running guest: a second start, `qemu-img resize`, a loop mount.

A third was in the client. The holder's state lived on the inode that all Files share, so a reader's read-write LAYOUTGET, sent under the reader's
own stateid, took the image. The revoked guest's sync then returned at once, with unsynced writes.

The replacement rule came from an explicit-state model, and is in docs/ownership.md. This file records how it was built.

## Decisions

**How a client learns that its role has changed.** Options:

1. A callback to each attachment before the revocation commits. If the commit then fails, or the leader changes in between, client and log disagree.
2. A check with the server on every sync. That costs a Raft round per sync.
3. The layout as a lease (chosen). The state machine refuses a revocation, or a new destination, while a layout exists that it would outdate. Recalls and fences
   already remove layouts, across failovers too. A client trusts a role only while it has held a layout ever since it learned that role.

The price is a recall and a new take when a destination opens, and one CHECK_ATTACHMENT before the first direct read after a layout was lost.

**The first write takes two calls, not one.** 0.2.0 took the image with its first LAYOUTGET. That reply cannot say that the holder is write-through, and
implicit takes were the cause of the reader's bug. The client now always calls TAKE_ATTACHMENT. The LAYOUTGET that follows needs no log entry.

**An open is not a step of the inode.** The first design attached inside the inode's step, like a reopen. That deadlocks on one host: the server waits for an
ended member to sync, or for the holder to return its layout, and both queue behind the open. It would also stall a running guest while a tool waits for a fence.

**Detached is not ended.** After an agent restart or an expired lease, an idle guest's attachment has no client, perhaps for hours. So the row records the client owner,
and the leader asks that owner's present incarnation. The client in turn asks its embedder, because only the agent knows whether the process still runs.

**An ended holder does not replay over a candidate.** In the model, a fenced holder that returns revokes the candidates. If its process has exited, that ends a live
program to save writes that no sync covered and that nobody waits for. A successor that does not declare itself a guest is such a program. Those writes are now dropped if
a candidate is open, as a power failure would drop them. No guest can continue from them, since saving or migrating a guest needs a successful flush.
The model, with this change, has no violation in its takeover scenario and its five NBD scenarios.

**A released member becomes a candidate, not revoked.** A named Owner may close an image and open it again. Revoking it at release would make any `qemu-img info` in between fatal.
As a candidate it is revoked by the next take, which is exactly when its view becomes outdated.

**Only a holder yields.** A tool that is revoked while it copies an image would otherwise go on reading a mixture of two states. The state machine knows that a holder
has nothing unsynced if no fence ended its last write layout.

**Attachments of release 0.2.0 keep the old rule.** An old agent cannot say that its QEMU is a destination, so refusing its first write would end a migrated guest.
They count as members for other openers, which protects an idle guest that was attached before the version rose. Rows are not converted: a missing role is derived from the old fields.

**A host that answers heartbeats is never fenced by an open.** If it cannot answer the question, the member counts as live. If it says that the member has ended but
never finishes, the member is released after at most a lease, and the usual recall bounds the rest.

**A candidate's open waits for the fence.** The model's fence is one step. In the product it begins in the log, and the holder can save writes until each of the
image's units has preempted its key. Guests and destinations waited for that, but a candidate did not. The simulation found 2 seeds in 100,000 in which the holder saved a write
after a candidate's open had returned, and the candidate then took the image. Neither candidate had read anything by then, because reads wait for the same fence.
So the checker could have dated a view from its first read instead. That would make the rule depend on every read path and cache, whereas the wait costs a tool
only what its first read or write would have waited.

## Not built

The model's clause for vhost-user (in-order completion, and stricter refusals of a destination). `OpenOptions.RequireWritable` exists for it, and write-through
completions already leave in batch order.
