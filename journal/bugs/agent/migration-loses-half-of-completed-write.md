# A migration lost half of a completed write

Found by a model tester of lost writes. A write-through write crossed from a full unit into a hole on another, and completed. After the migration its
first half read as zeros.

## Cause

The first half was retained, and rejected while the second waited for its extent. The second then went through the server at once, and that path
completed the request without looking at the first.

## Fix

A request records that it has retained a part. While the log is mediated, such a write-through request cannot continue by any path until the log is
saved, and otherwise fails with the rejection. The exemption of mediated logs in `acknowledgeMutation`, which had the same effect after a partial
sector, is gone.

## Test

`TestWriteThroughFailsIfAPartIsRejected` in `client`.

## Cost

Such a write also fails if only other records of the log are rejected. A guest repeats it.
