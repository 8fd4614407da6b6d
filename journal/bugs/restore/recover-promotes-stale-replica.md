# `recover --apply` promoted a replica that had left the in-sync set

Found by a model tester of the operator's tools.

## Symptom

A follower and a secondary failed together, and the other servers lost their disks. With the primary late, the trusted follower promoted the secondary, and served old data.
Once the primary ran, leaders resigned every second, and `recover` advised nothing useful.

## Cause

The trusted log lacked the entry that took the secondary out of the in-sync set, and only the primary's mark shows that. Later, the survey of the marks stopped at the replica that
served and cleared the conflict, while each leader resigned over the other replica's mark.

## Fix

A trusted server says so with its votes. The leader then logs every in-sync pair as unverified, and changes no such pair until both replicas have answered from their disks, with no mark or
epoch that its log lacks. If one is lost, `recover` offers its removal and names the risk. The survey now reports the marks of both replicas.

## Test

`TestTrustedServerPromotesNoReplicaThatMayBeStale`, `TestUnitMarksKeepTheMarkOfEachReplica`.

## Cost

After `trust-disk`, a pair with a lost replica needs a second `recover --apply`.

## Rejected, and remaining

Applying the rule to every new leader would block the failover of a machine that holds both the leader and a primary. The trust is kept in memory, so a trusted server that restarts before the election forgets it.
