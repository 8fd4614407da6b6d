# A new open read data that a direct write had replaced

Found by a model tester of the connectors.

## How it showed

One Linux host's `O_DIRECT` overwrite had completed. For 29 s, new opens on another host read the old data from its cache.

## Cause

The change attribute advanced only at LAYOUTCOMMIT, which Linux sends at a sync, a close or its periodic writeback.

## Fix

While a stock client has a write layout and an open for writing, every other client gets a new change attribute at each GETATTR, as beside a native writer.

## Test

`TestChangeAttributeVariesBesideAStockWriter` in `internal/server/nfsd`.

## Cost

Other hosts drop their cache of such a file at each revalidation.
