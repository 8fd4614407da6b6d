# A restart after trust-disk promoted a stale secondary

Found by a model tester. The trusted server restarted before the election, and the new leader changed a pair of which only the stale replica answered.

## Cause

The end of the recovery was durable, but the term of the trust was only in memory, so no set was marked unverified.

## Fix

The log store keeps that term, from before the end of the recovery. So does a candidate that learns of it.

## Test

`restart_after_trust_promotes_stale_replica`, and `TestTrustedTermOutlastsARestart` in `internal/replication`.

## Cost

One more key in the log store, which earlier releases ignore.
