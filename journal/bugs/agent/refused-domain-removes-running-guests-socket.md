# A refused domain removed a running guest's socket

Found by a model tester of the guards.

## Symptom

A libvirt domain named the socket of a running QEMU. Its start was refused, its release removed the socket, and that QEMU lost its disk at the next agent restart.

## Cause

Only a socket of another domain was protected, so the hook replaced the operator's socket with the domain's.

## Fix

A domain cannot replace an operator's socket that has the attachment of a running process, connected or not.

## Test

`TestDomainDoesNotTakeTheSocketOfARunningGuest` in `test/agent`.

## Cost and rejected options

No cost. An unused socket can still be replaced, so that a guest can move to libvirt with its path.
