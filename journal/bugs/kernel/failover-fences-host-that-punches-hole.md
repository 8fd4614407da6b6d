# A hole punch after a failover fenced its host

Found by a model tester of the connectors.

## How it showed

After a failover, or a restart of the mounted follower, a Linux host's hole punch or truncation stalled its mount for 10 s. The host was then fenced.

## Cause

The request waited for a recall of its sender's layout, which had no back channel. `nfs4_reset_session` and `nfs4_bind_conn_to_session` both
begin by waiting for every outstanding request, and Linux fails CB_SEQUENCE meanwhile.

## Fix

A recall that does not reach a stock client ends all of that client's queued requests with a delay status. That also breaks cycles through other
files and hosts. Nothing is left queued, so no old write can run later. A retransmission of a logged request passes the queue and gets its stored result,
because a delay status would make the client apply it twice.

## Test

`TestRequestDoesNotWaitForItsSendersMissingBackChannel`, `TestRefusedRecallEndsAQueuedRequestOnAnotherFile` and
`TestUndeliveredRecallDoesNotDelayACompletedWrite` in `internal/server/nfsd`. Two hosts that wrote, punched and killed writers through 16 server kills
had no fence and no error, on Linux 6.1 and on 6.12.

## Cost

Linux waits at least 100 ms before it repeats the request, which loses its position in the queue.

## What failed or was rejected

Never queueing a request of a session without a back channel misses those that were already queued, and a connection that is half open.
