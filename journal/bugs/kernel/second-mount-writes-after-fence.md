# A fenced Linux client continued under its host's second key

Found by a model tester of the connectors.

## How it showed

A host had mounts with `vers=4.1` and `vers=4.2`. After the first was fenced, its direct write landed in another file, and its reads returned freed blocks.

## Cause

Each minor version is a client with its own key, but the host has one nexus per unit. The second registration replaced the first, so the preempt removed nothing.

## Fix

From cluster version 3, GETDEVICEINFO reserves the host's initiator for one client owner. The others get no layouts while that one has a live key, or has
kept layouts beyond a fence.

## Test

`TestOnlyOneClientOfAHostGetsDevices` in `internal/server/nfsd`.

## Cost

A new command and field. Further clients are mediated. So is a host that crashes with layouts and returns as another owner, until it is removed and added:
its verifier cannot tell that reboot from a new network namespace.

## What failed or was rejected

Refusing at the unit to replace a live key is not enough: after the preempt the nexus is free, and the second key would still revive the first client.
