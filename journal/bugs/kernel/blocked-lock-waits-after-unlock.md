# A blocked lock was granted 15 s after the unlock

Found by a model tester of stock Linux hosts.

## How it showed

A Linux host that had waited 16 s for a lock got it 15 s after it was released.

## Cause

The server sent no CB_NOTIFY_LOCK, so Linux polled at intervals that double up to 30 s.

## Fix

The leader remembers denied blocking locks, and notifies their owners at an unlock, close or downgrade. Twice per lease it also checks for holders that have lapsed or ended.

## Test

`TestBlockedLockIsNotifiedAtTheUnlock` in `internal/server/nfsd`.

## Cost

Linux now polls only every 30 s. Waiters are not replicated, so one that waits across a leader change, or beyond 1,024 per host, can wait that long.
