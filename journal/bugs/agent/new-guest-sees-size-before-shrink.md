# A new guest got the size from before a shrink

Found by a model tester of earlier reports, and by a model tester of the clients. After a forced shrink, a new guest on a host that still had the
image open got the old size, and EIO inside it.

## Cause

An open fetched the size only if the lookup had returned a larger one than the cached.

## Fix

It fetches the size whenever the two differ.

## Test

`TestOpenReturnsTheSizeAfterAShrink` in `client`.

## Cost

One GETATTR in such an open.
