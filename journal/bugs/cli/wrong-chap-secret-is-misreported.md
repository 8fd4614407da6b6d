# A wrong CHAP secret was blamed on initiator names or the network

Found by model testers of the operator's tools.

## How it showed

`unit add` said that the target must accept every initiator name, and `recover` that the leader must reach it.

## Cause

Neither looked at the status of the login.

## Fix

Both name the CHAP user or secret after an authentication failure, and `recover` prints the command that replaces them.

## Test

`TestLIO/RemovedHostHasNoSecret`.

## Cost

None.
