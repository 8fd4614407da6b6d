# An O_DIRECT read ended inside saved data

Found by a model tester of the clients.

## How it showed

A Linux host had a file of 4 KiB open while another appended 60 KiB and synced. Under a lock, its read at offset 4,096 returned 0 bytes.

## Cause

`bl_read_pagelist` cuts a read at the cached `i_size`, and the server granted read layouts up to its own size.

## Fix

The bound of [the padded write](locked-write-zeroes-appended-data.md) applies to read layouts too. READ reports the true end.

## Test

`TestLayoutsEndAtTheSizeThatTheClientMayHaveCached` in `internal/server/nfsd`.

## Cost

A host that follows a growing file reads the new part through the server.
