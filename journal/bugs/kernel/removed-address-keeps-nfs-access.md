# A removed machine kept its NFS access

Found by a model tester of the clients.

## How it showed

After `host remove NAME` and `host add NAME` with another address, the old machine's open connection got a new session, read one image and removed another.

## Cause

The source address was mapped to a host only when the connection was accepted. Requests checked only that the name was not removed.

## Fix

Every request on a cleartext connection checks its source address against the host's present addresses. That also covers a `host add` that only replaces
the addresses, and relayed connections.

## Test

`TestConnectionLosesAccessWithItsAddress` in `internal/server/nfsd`.

## Cost

Each cleartext request parses the host's prefixes.
