# A restore could not log in to a third-party unit with a new secret

Found by a model tester of the operator's tools.

## Symptom

After the CHAP secret was replaced, the day's backup could only give the unit up. A third-party unit that was added after the backup could not be named either.

## Cause

Addresses and credentials came only from the backup, and `config.toml` lists no third-party unit.

## Fix

`server restore --unit-url NAME=URL` gives them. The designator, the incarnation and the history in the reuse log still decide whether the logical unit is used.

## Test

`TestRestoreFindsAThirdPartyUnitByItsURL`, `TestUnitURLReplacesTheCredentialsOfTheBackup`.

## Cost

One flag. Nothing that survives the servers can hold the new secret.
