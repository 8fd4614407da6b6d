# A former agent's directory blocked every domain

Found by a model tester of the guards.

## Symptom

After a machine was removed and admitted under a new name, each start of a domain failed after the timeout.

## Cause

The hook reported to every configuration in `/etc/fencefs`. A copy of the directory also made it report a start twice, which turned a migration into a restore.

## Fix

Among the configurations with one `nbd_socket`, the hook reports once, to the agent that runs.

## Test

`TestHookIgnoresAFormerAgentOfTheMachine` in `test/agent`.

## Cost and rejected options

No cost.
