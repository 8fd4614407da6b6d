# A write on a lost open returns 0 bytes (in the fault model)

Found by a model tester of the recent fixes.

## How it shows

A Linux host is removed and added again, and another host writes a file that it had open. Its next O_DIRECT write returns 0 and no error
if it needs a new layout, and `fsync` succeeds. Nothing is written. The write after it gets EBADF.

## Cause

This is read from the kernel's source, not traced.

1. The write's LAYOUTGET finds no session, so the kernel recovers its opens. The server refuses this one, because the file has had another writer.
2. `pnfs_update_layout` then finds the open invalid, and fails with EIO without a request.
3. `nfs_direct_write_schedule_iovec` has counted the page in `requested_bytes` before `nfs_pageio_add_request` fails. It returns its error only
   if that count is 0, so the error is lost and the call returns the bytes completed.

## Why no server that refuses the recovery can fix it

- Another status for the refusal changes nothing: step 2 tests only that the recovery failed.
- A forged BADLAYOUT on the deleted session would send this write through the server, where its error is reported. A lease renewal can start the
  recovery too, and a write that begins during it sends nothing.

Accepting the recovery and refusing each WRITE was tried. The script then gets EACCES. But a new open uses the same request and shares the recovered
open, so its writes got EACCES too, where they now succeed. That false error is worse than one short write, and a deleted file would still return 0.

## Test

A host without an initiator name is [offered no layout type](../../decisions/linux-write-layouts.md), so it never reaches step 2: the script `kernel/lost_open_write_returns_zero`
passes with `--no-initiator`, and is an expected failure without. A program that repeats a short write gets the error.
