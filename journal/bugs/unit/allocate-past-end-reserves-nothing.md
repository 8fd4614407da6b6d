# Allocate past the end reserved nothing

Found by a model tester of the clients. Allocate on an empty ordinary file succeeded, and a write there got `ErrNoSpace`.

## Cause

The client clipped the range to the size.

## Fix

It allocates the whole range, which [keeps the size](../metadata/allocate-undoes-truncation.md). Before cluster version 3 a server might grow the file, so the
call then fails with `ErrOutOfRange`.

## Test

`TestAllocationPastTheEndReservesSpaceAndKeepsTheSize` in `client`.

## Cost

Space past the end stays allocated until the file is shrunk or deleted.
