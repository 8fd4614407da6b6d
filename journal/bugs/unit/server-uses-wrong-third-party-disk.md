# The leader used any logical unit at a third-party URL

Found by a model tester of the operator's tools.

## Symptom

A target restarted with renumbered LUNs. A guest read another user's disk through the server, and its flushed writes landed there.

## Cause

Only `unit add`, a restore and the hosts compared the designator.

## Fix

`verifySession` compares it after each login of the leader, before any registration. On a mismatch the unit is out of service, and `status` names the cause.

## Test

`TestThirdPartyUnitWaitsForItsCurrentDisk`.

## Cost

One INQUIRY per login.

## Rejected, and remaining

A quarantine would need a second step to lift it; a suspension ends with the next takeover. A LUN that is remapped without ending its sessions is
noticed only at the next stamp, and a host's open session continues.
