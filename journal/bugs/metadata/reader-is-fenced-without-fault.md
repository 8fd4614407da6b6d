# Reading a running disk fenced the reader

Found by a model tester of stock Linux hosts.

## How it showed

One Linux host ran `cat` on a file while another wrote it. Now and then a write stalled for 10 s, and the reader was fenced.

## Cause

A capture showed the reader accept the recall, and then repeat a LAYOUTGET from the middle of a folio until the fence, each time told NFS4ERR_RECALLCONFLICT.
By the source of 6.12, `__nfs_pageio_add_request` holds the folio's page group lock while it asks for the next layout. The read of the folio's first part
needs that lock to complete, and holds the recalled layout until then.

## Fix

A stock client gets NFS4ERR_BADLAYOUT instead, and sends that one request through the server. Writes split folios alike, and get the same answer.

## Test

`TestRecalledStockClientIsSentThroughTheServer` in `internal/server/nfsd`.

## Cost

Requests that meet a recall are mediated.

## What failed or was rejected

One reader on one CPU did not show the bug in 24 attempts on a loaded machine. Three readers on two CPUs showed it in the twelfth. We first suspected the
recall's sequence number, since every repeated recall got NFS4ERR_OLD_STATEID. That is only the kernel's answer to a recall that it has already accepted.
