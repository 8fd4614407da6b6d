# An O_DIRECT write erased the same host's concurrent append

A model tester of the connectors found it. With `nconnect=4` and packet loss, one thread appended while another rewrote the file's last 512 bytes. In 3 to 6 of
200 files, the memory after the second buffer replaced 3,584 saved bytes.

**Cause.** The server assumed that the client which grows a file knows the new size. With `O_DIRECT` it learns that only from the reply. Its LAYOUTGET
overtook the reply, and `is_aligned_req` took a write that ended at the cached size for a whole page.

**Fix.** From cluster version 4, a Linux open with `O_DIRECT` records each size that its WRITEs can leave in the cache and that ends inside a page. That includes
the end of a WRITE which another has overtaken. Write layouts exclude the pages from the first to the last of them.

**Test.** `TestDirectAppendWithholdsThePagesInWhichACachedSizeMayEnd`.

**Cost.** Writes to those pages go through the server until the file is closed. Appends of whole pages exclude nothing.

**Rejected.** Withholding the page until the WRITE's slot is used again: Linux frees the slot before it raises the size, and a new leader would not know.

**Second fix.** Two cases remained. The server cannot see an `O_DIRECT` that `fcntl` has set, which the script's `--fcntl` reproduces, so from cluster
version 5 every Linux open records its sizes. And a layout could be granted between a WRITE and the one that it overtook, so the overtaken one now recalls it.
The tests are `TestAppendThroughABufferedOpenWithholdsItsPages` and `TestOvertakenAppendRecallsTheLayoutOfItsLastPage`. Buffered appends that end
inside a page now have the cost above, and an unaligned write into appended pages can cost a recall.
