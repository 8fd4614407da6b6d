# A small buffered write erased the rest of its page

Found by a model tester of the connectors.

## How it showed

On one Linux host, a write of 16 bytes replaced the other 4,080 bytes of its page, if a process that had the file mapped took a lock at that moment.

## Cause

`nfs_write_begin` reads the page once, and `do_setlk` can invalidate it before the copy. `bl_write_pagelist` then writes the whole page, although only 16
bytes are valid. This is a defect of the kernel's block layout driver, whichever server granted the layout.

## Fix

Linux sends every open(2) to the server, and sets WANT_NO_DELEG exactly for `O_DIRECT`. From cluster version 3, a client that has both a lock and a buffered
open for writing gets no write layout of that file until it closes it. The LOCK or OPEN that completes the pair waits for the recall.

## Test

`TestBufferedOpenGetsWriteLayoutsOnlyBeforeVersion7` in `internal/metadata`. From cluster version 7, [no buffered open gets a write layout](../../decisions/linux-write-layouts.md).

## Cost

Programs that lock a file and write it through the page cache, such as QEMU without `cache=none`, write through the server.

## What failed or was rejected

The server cannot see three other ways to the same page: a lock under `local_lock`; reclaim or `fadvise` while the writer is preempted for the whole read;
and a write(2) whose buffer ends in an unmapped page. None has been reproduced. Refusing write layouts to every buffered open would close them, but ends
the promise that buffered whole-page writes are direct. An open that predates the upgrade, or clears `O_DIRECT` with `fcntl`, counts as direct.
