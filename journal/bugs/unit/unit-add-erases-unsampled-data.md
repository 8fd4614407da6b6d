# `unit add` erased data that lay between its samples

Found by a model tester of the operator's tools.

## Symptom

A logical unit with 12 MiB of data at offset 1 MiB was added without `--overwrite`, and zeroed.

## Cause

The probe read 65 windows of 256 KiB, and inferred the rest.

## Fix

It reads every block that GET LBA STATUS does not report as deallocated. If 30 s are not enough, it refuses and names `--overwrite`.

## Test

`TestProbeFindsOneSectorOfData`.

## Cost

A large, empty logical unit that is fully provisioned needs `--overwrite`.

## Rejected, and remaining

More samples would have left the same gap elsewhere.
