# A deleted log lost acknowledged writes silently

Found by a model tester of earlier reports. The files in the runtime directory were deleted or emptied, and the agent restarted. The guest flushed
successfully, and read zeros.

## Cause

The agent checked only that the directory exists. A missing file meant that nothing was unsynced or lost, and the data of a record had no checksum.

## Fix

While a named owner has a file open, the retention directory always holds proof of its state: a log that names it, or an empty `*.synced` marker. Each
is created before the other is removed, and an owner that loses writes gets neither. The agent resumes with `OpenOptions.ResumeWrites`, which requires
that proof.

## Test

`TestOwnerWithoutItsLogCannotResume` and `TestOwnerWithoutItsLossMarkerCannotResume` in `client`, `TestRecoverNoticesDamagedData` in
`internal/retention`, and `TestDamagedLogStopsOnlyItsOwnGuest` in `test/agent`.

## Cost

One empty file per attachment, and a CRC-32C of each retained write. A guest whose files were deleted is refused after a crash of the agent even if it
had flushed.

## Rejected

A flag in the durable attachment record would put a disk flush before the first write, which is part of the downtime of a migration.
