# The open of an agent of 0.2.0 survived a restore

Found by a model tester of the leads of earlier reports.

## How it showed

After a restore, a guest of a shared image read zeros in place of flushed data through such an agent, and kept writing.

## Cause

That release compares no history ids. It took the restore for an expiry, and opened its files again by id.

## Fix

A client presents its old session before it asks for a new one. A restore skips 2^32 client ids, now also between two restores of one backup, so the server
recognizes that session. It then refuses the connection's EXCHANGE_ID if the verifier is one of 0.2.0, and that client fails all its files.

That misses a client whose connection breaks between the two calls, or whose session had expired. So a client of 0.2.0 also cannot open a shared file from before
a restore. The revoked attachments cover other images. With the first check disabled, a real agent of 0.2.0 failed its reads and writes of both.

## Test

`TestClientWithoutHistoryCannotRejoinAfterARestore` in `internal/server/nfsd`.

## Cost

Such an agent must be restarted after a restore. It logs that its host was removed, and the leader logs the true cause. For the backup's
shared images it must be upgraded.

## What failed or was rejected

Binding its file ids to the history, as for stock clients, would be exact. But an agent stores those ids, and after its upgrade would not find its retained writes.
