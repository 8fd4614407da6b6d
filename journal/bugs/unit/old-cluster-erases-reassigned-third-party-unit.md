# An old cluster took back a logical unit that another had added

Found by a model tester of the operator's tools.

## Symptom

The servers of an old cluster booted, exported the new cluster's data as their own image, and zeroed it.

## Cause

A takeover checked only that the leader's key was the highest.

## Fix

`unit add` writes its incarnation to the start of the reuse log, under its reservation. The leader reads that, as a restore does, before it registers its key.
Initiator names include the incarnation, since two clusters with equal terms and unit ids would otherwise end each other's sessions.

## Test

`TestOldClusterLeavesAReassignedThirdPartyUnit`.

## Cost

A reservation forbids reads, so each check briefly registers a key that displaces no other.

## Rejected, and remaining

Waiting for the first zeroing record left a time in which both clusters accepted the disk. Two additions that both precede cluster version 3
have no incarnation, and are told apart only if the old cluster's newest record or stamp is gone.
