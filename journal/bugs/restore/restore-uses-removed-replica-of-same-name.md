# A restore used a removed replica whose successor had its name

Found by a model tester of the fixes.

## Symptom

Both replicas moved to new machines under their names. A restore with the old `config.toml` reverted flushed writes with no flag.

## Cause

The restore recognized a replica's last peer by its name alone.

## Fix

A replica also stores its peer's control address. A replica of that name counts only at that address, or with the same epoch or a later one.

## Test

`TestRemovedReplicaWithThePeerNameIsARisk`.

## Cost

One field in a unit's `state`, which earlier releases ignore.
