# An outage of 130 s failed a Linux host's guests

Found by a model tester of stock Linux hosts.

## How it showed

A host was cut off for 130 s while QEMU had a file open. Nobody touched the file, but QEMU got EIO from then on.

## Cause

At `idle_fence_timeout` the server deleted the client. Linux recovers opens, but `nfs4_lock_expired` marks every lock as lost, and QEMU locks its files.

## Fix

From cluster version 3, an idle stock client with opens is only fenced. It keeps its state for 24 hours, or until that refuses a request. Its opens of
unlinked files end at once, so that their space returns. If it had no layout, it gets a new key at its next LAYOUTGET.

## Test

`TestIdleStockClientIsFencedButKeepsItsLocks` in `internal/server/coordinator`; `TestStockClientRenewsItsKeyUnlessItHasLostALock` in `internal/metadata`.

## Cost

A dead Linux host stays the silent holder of its images for 24 hours, as a dead agent does, so deleting one needs `--force`.
