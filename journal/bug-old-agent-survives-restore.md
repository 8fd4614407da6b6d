# The open of an agent of 0.2.0 survived a restore

Found by a model tester of the leads of earlier reports.

## How it showed

After a restore, a guest of a shared image read zeros in place of flushed data through such an agent, and kept writing.

## Cause

That release compares no history ids. It took the restore for an expiry, and opened its files again by id.

## Fix

A client presents its old session before it asks for a new one. A restore skips 2^32 client ids, now also between two restores of one backup, so the server
recognizes that session. It then refuses the connection's EXCHANGE_ID if the verifier is one of 0.2.0, and that client fails all its files.

## Test

`TestClientWithoutHistoryCannotRejoinAfterARestore` in `internal/server/nfsd`.

## Cost

Such an agent must be restarted after a restore. It logs that its host was removed, and the leader logs the true cause. It is not recognized if its
connection breaks between the two calls, or if its session had expired before the restore.

## What failed or was rejected

Binding its file ids to the history, as for stock clients, would be exact. But an agent stores those ids, and after its upgrade would not find its retained writes.
