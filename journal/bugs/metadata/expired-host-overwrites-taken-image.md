# An expired Linux host overwrote an image that it had lost

Found by a model tester of the clients.

## How it showed

A Linux host had two images open for writing, without a write layout, and was paused for 125 s. A guest took both, wrote and ended. On waking, the
host's dirty page and its next write replaced the guest's data.

## Cause

Expiry deleted the stock client's attachments, and their revocation with them. Linux then recovered its opens, and the server admitted each as a new
candidate. Only a claim refuses such writes, and only a write layout left one.

## Fix

From cluster version 3, a deleted stock attachment leaves a claim. It is broken if the attachment was barred, and by every later transition that would have
revoked the attachment. An open by filehandle over a broken claim gets NFS4ERR_STALE. In `nfs4_reclaim_open_state` that fails the old descriptors for good.
In `nfs4_file_open` it makes a new open repeat by name, which ends the claim. Linux finishes its recovery before it sends a new open.

A silent stock client now also [keeps its state](../agent/idle-outage-fails-guests.md) for 24 hours, so the usual pause leaves the attachment itself in place.

## Test

`TestRevocationOutlivesAStockClient` in `internal/metadata`; `TestExpiredClientCannotRecoverItsOpenOfARevokedImage` in `internal/server/nfsd`.

## Cost

`OpenFile` has a new field. A host that expires with an image open for writing gets no layouts until it has unmounted.

## What failed or was rejected

Refusing the host until it reboots would break the promise that a revoked image can be opened again. The server cannot tell a recovery from a new open
by its arguments: both use CLAIM_FH.

One case remains, from reading the source. After any OPEN has failed with NFS4ERR_INVAL, Linux stops using CLAIM_FH on that mount. If such a host also loses
its whole client, its recovery by name ends the claim. It was [fixed later](invalid-name-lets-revoked-host-write.md).
