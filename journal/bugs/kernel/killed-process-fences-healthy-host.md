# A killed process fenced its healthy host

Found by a model tester of the connectors.

## How it showed

A process on a Linux host got SIGTERM during a direct write, while another had the file open. The next recall took 10 s and fenced the host.

## Cause

`nfs4_proc_layoutget` waits killably, and skips `pnfs_layout_process` after a signal. The client's layout sequence number then stays behind the server's.
`pnfs_check_callback_stateid` answers DELAY to any recall beyond the next number. Linux 6.12 makes an exception for a recall with referring calls,
but the server has none once the slot has been reused.

## Fix

After DELAY, the server bisects the lower numbers. OLD_STATEID means too low. It does so only after an answer within 400 ms: Linux holds a
callback for 500 ms while a referring call is pending, so a faster answer proves that no grant is in transit.

The first version also tried the server's current number. After a failover, the return that answers it would have looked voluntary, and released
extents that Linux keeps. The server now advances its own number first in that case.

## Test

`TestRecallReachesAClientThatDiscardedGrants` and `TestRecallDoesNotOvertakeAPendingGrant` in `internal/server/nfsd`. The original case passes on Linux 6.1 and 6.12.

## Cost

A DELAY with another cause, such as a return in progress, costs one more callback per bit of the sequence number.

## What failed or was rejected

Trying only the previous number misses a process with several threads. Trying lower numbers whenever no LAYOUTGET runs at the server would overtake
a reply on another connection, whose extents Linux caches even when it rejects the layout.
