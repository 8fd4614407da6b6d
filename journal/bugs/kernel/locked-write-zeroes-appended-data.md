# A locked Linux write erased another host's append

Found by a model tester of the clients.

## How it showed

Host A kept a file of 100 bytes open. Host B locked it, appended 8,092 bytes and synced. A locked it and rewrote its 100 bytes. Bytes 100 to 4,095 became
zeros, or with `O_DIRECT` the memory after A's buffer.

## Cause

A lock does not refresh Linux's `i_size`. `nfs_write_end` and `is_aligned_req` take a write that reaches `i_size` for a whole page, and `bl_write_pagelist`
writes that page. The server granted the layout because the page was below its own size.

## Fix

From cluster version 3, a growth by anyone else records the previous size in each open of a stock client, and that client's layouts end there. A later
shrink lowers the bound. A close, or the client's own SETATTR of the size, removes it, since Linux writes back first. The bound is replicated, so a
failover neither forgets it nor has to assume it for every file.

## Test

`TestLayoutsEndAtTheSizeThatTheClientMayHaveCached` in `internal/server/nfsd`.

## Cost

I/O beyond the bound goes through the server, after one refused LAYOUTGET, until the file is reopened. Each change of size scans the file's opens.

## What failed or was rejected

Tracking the last size that GETATTR reported was rejected from the source of 6.12: in the sequence lock, write, read, fsync, the read refreshes the size
after the page has been padded. Excluding only the old last page fails too, since the client's own write past its cached size pads a later page.
