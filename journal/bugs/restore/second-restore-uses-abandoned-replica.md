# A second restore chose the replica that the first had left out

Found by a model tester of the operator's tools.

## Symptom

After a restore with `--lost-replica`, a new backup and a power loss, the next restore used the abandoned replica, with no flag. An image read another image's data.

## Cause

Two rebooted replicas were ordered by their flush counters. Each start of a primary skips a random 2^40 of them, so after a fork the side that restarted more often won.

## Fix

A replica whose history precedes the backup's is unusable, and so is one outside the backup's in-sync set whose epoch precedes the backup's restore. The others are ordered by
epoch, and by counter only within an epoch. A restore's epoch is at least its term, so it also exceeds that of an earlier restore of the other replica.
If the backup is older than the fork, both sides have writes of their own: the restore then uses the later side, and needs `--lost-replica`.

## Test

`TestSecondRestoreIgnoresTheReplicaThatTheFirstLeftOut`.

## Cost

A flag where an old backup is restored over both sides of a fork.

## Rejected, and remaining

Ordering by history first was rejected. A restore that is repeated before any server has started has switched the stale replica, and that would win over the current one.
