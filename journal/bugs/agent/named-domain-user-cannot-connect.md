# A domain whose user was given by name could not connect

Found by a model tester of the guards.

## Symptom

With the DAC label `qemu-vm1:qemu-vm1` or `61001:61001`, QEMU got `Permission denied`.

## Cause

The hook understood only `+UID:+GID`.

## Fix

The hook uses the lookup of `agent attach --user`.

## Test

`TestDomainUserMayBeANameOrANumber` in `internal/agent/libvirt`.

## Cost and rejected options

No cost.
