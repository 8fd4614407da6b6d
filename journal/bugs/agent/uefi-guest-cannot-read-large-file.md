# A UEFI guest could not read a large file

Found by a model tester of the connectors.

## Symptom

OVMF on vhost-user did not boot from an EFI file of 40 MiB.

## Cause

A transfer above 32 MiB got an I/O error, although the advertised limits bind only a driver that negotiates them.

## Fix

A transfer of up to 4 GiB, the limit of a descriptor chain, is submitted in parts of 32 MiB.

## Test

`TestLargeTransferIsSplit` in `internal/vhostuser`.

## Cost and rejected options

The parts run one after another, so that the limit on bytes in flight still holds.
