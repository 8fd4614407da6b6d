# A fenced Linux host could not write a file until it rebooted

Found by a model tester of stock Linux hosts.

## How it showed

A host was fenced, and another wrote a file that it had closed. Even after a new mount its writes got EACCES, and all its I/O went through the server.

## Cause

The claim and the refusal of a new key ended only with the client's verifier, which Linux derives from its boot time.

## Fix

From cluster version 3, a claim lasts only while the client has the file open for writing: each write holds its open context, so none follows the CLOSE.
DESTROY_CLIENTID, which Linux sends at its last unmount, also allows a new key.

## Test

`TestFencedStockClientWritesAgainAfterACloseOrUnmount` in `internal/metadata`.

## Cost

None.

## What failed or was rejected

A new key without an unmount is unsafe. It is registered on the same nexus, and the kernel would read through the layouts that it still has cached.
