# One lock conflict failed every guest of a Linux host

Found by a model tester of stock Linux hosts.

## How it showed

A host was cut off for 12 s while another ran `qemu-img info` on one of its files. Every QEMU on the host then got EIO.

## Cause

A lock that refused a request after the lease made the server delete the whole client, with all its locks.

## Fix

From cluster version 3, `RevokeFileState` fences the client and deletes only its locks on that file. Its opens stay, and so do its attachments and claims.

## Test

`TestLockConflictRevokesOnlyTheLapsedOwnersStateOfThatFile` in `internal/server/nfsd`.

## Cost

A new command. A host that has lost a lock gets no layouts until it has unmounted, because Linux's direct I/O does not check for lost locks.

## What failed or was rejected

Ignoring a lapsed lock in LOCKT without revoking it would spare the probed file too. But QEMU detects a second writer only by LOCKT, so two would run.
Deleting the opens too was the first version. Linux then recovers each lazily, and a new open could end the claim before the old pages were written back.
