# A partial write erases its page after O_DIRECT is cleared (in the fault model)

A model tester of the fixes found it. It is [the partial write's race](partial-write-erases-rest-of-page.md) on a descriptor that was opened with
`O_DIRECT` and lost the flag by `fcntl`: 4 of 60 pages, and then 1 of 200.

**Cause**, from the source of Linux 6.12.124. `nfs_write_end` can leave a page that is dirty in part and otherwise uninitialized. `is_aligned_req` accepts
every buffered request, and `bl_write_pagelist` sends the whole page. There are two ways to such a page:

- `nfs_write_begin` reads the page only once (`once_thru`), and drops its reference before it looks it up again. A lock, `mmap`, `fadvise` or reclaim can evict it then.
- It skips the read for a write of a whole page, and the copy then ends early at an unreadable buffer.

**Why no fix is possible.** `fcntl(F_SETFL)`, a lock under `local_lock`, reclaim and a short copy send nothing to the server. The script
`kernel/short_write_erases_rest_of_page` takes the second way, which needs no lock and no race. Its correct write of a whole page and its corrupting write
of 16 bytes each cost one LAYOUTGET and one LAYOUTCOMMIT, after equal OPENs. LAYOUTGET is rounded to pages, the unit gets 4,096 opaque bytes, and LAYOUTCOMMIT
comes after they have landed. So a server that lets Linux overwrite any page directly also admits this write. `host add` without `--initiator-name`
grants no layout, and the script then passes. The kernel's fix would be for `is_aligned_req` to refuse a buffered page that is not up to date.

| Partial measure | Closes | Verdict |
|---|---|---|
| Mediate a file that is locked and open without `O_DIRECT` | The race with a lock | Done. It misses a cleared flag, and a recovered open, which `_nfs4_open_expired` always sends as `O_DIRECT` |
| Mediate every file that the host locks | Those two as well | Rejected: QEMU locks each image, so it would lose all direct writes, and the ways without a lock remain |
| Mediate every open without `O_DIRECT` | All but those two | Rejected at first, because buffered writes of whole pages were promised to be direct. [Done in 0.4.0](../../decisions/linux-write-layouts.md), together with recovered opens |
| A layout block size above the page size | Nothing | `bl_set_layoutdriver` refuses it, and the write path reads no block size |
| Invalid extents over readable ones, so that the server merges at LAYOUTCOMMIT | Nothing | `bl_write_pagelist` ignores the state and commits whole pages. `loca_last_write_offset` shows only the end of the highest write |
| `mdsthreshold` | Nothing | It compares the file's size and total I/O, never one request |

**Test.** Both scripts, as expected failures. That of the race may pass, because it is rare.
