# Whole pages, probes, times and errors of the stock Linux client

Runs: `go test ./test/interop/kernel`, Debian's 6.1.197 and 6.12.124 for amd64 and 6.12.124 for ppc64el with 64 KiB pages, under QEMU 7.2
with software emulation. Kernel behaviour is from the source of 6.12.124. Each fault was first reproduced on release 0.2.0.

Most of these have one cure: refuse the layout with NFS4ERR_BADLAYOUT, which sends one request through the server. The refusal has to
come from the state machine. A reply that is refused after its grant was logged leaves a gap in the stateid's sequence, and Linux then
delays every recall until it is fenced. So `GetLayout` carries the page size, and an entry without one keeps its old meaning.
Until the cluster version allows that field, stock clients get no new layout.

## Two hosts, one page

Under a layout the kernel writes back whole pages. Host A locks 8 bytes and reads the page; host B locks, writes and syncs the next 8; A
writes its own and erases B's. Through a server, A sends only the changed bytes.

| Option | Verdict |
|---|---|
| Widen locks to pages | Two hosts with disjoint locks would block, or deadlock |
| No write layout while the file has any lock | QEMU holds shared locks on single bytes of every image, and would lose all direct I/O |
| No write layout after another host has written | LAYOUTGET does not reveal `O_DIRECT`, so hosts that share a file by whole blocks would lose it too |
| Refuse only the pages that a lock covers in part | Misses programs whose lock bytes lie apart from their records |
| While a client has an exclusive lock, grant only pages that one of its locks covers whole | Chosen |

We expected LOCK to need a recall. It does not: the lock drops the client's cache, and a layout from before the lock is recalled by any
other writer, so its pages cannot become stale. Writes to one page from two hosts without locks remain unsafe; NFS promises nothing there.

## 64 KiB pages

The kernel looks up an extent once per page and transfers the whole page from it. With 16 KiB extents it read, and wrote back, the next
file's blocks. A layout now ends at the last whole page of its extent, and a page that spans two extents goes through the server.

`loga_minlength` is the page size, but not for a read near the size that the client has *cached*: the last page of a 68 KiB file asks for
4 KiB, exactly like a kernel with small pages. Inferring the page size from the alignment of offset and length would have sent aligned
reads of every small file through the server. The size of the callback buffer in CREATE_SESSION is one page, and is already replicated.

## A tenant's label on the host's disk

Once a host has a key it can read the whole unit, and its `blkid` found a tenant's signature at block 0. The end is as bad: the reuse log
there is only 0.4% of the unit, and RAID signatures lie up to 1.5 MiB from the end.

| Option | Verdict |
|---|---|
| Reserve both ends and move existing data away | Cannot finish in a full pool, and frees blocks that every existing backup names |
| Shift the addresses that stock hosts see | A host with a layout from before the upgrade would use the wrong blocks |
| Read both ends as zeros | The same host would get zeros as file data |
| Refuse stock reads of both ends, grant no layout there, and allocate there last | Chosen |

Nothing moves and no capacity is lost. A refused read is what the host already gets before its first layout, and a host with an old
layout falls back to the server. The cost is that up to 16 MiB per unit is never direct for stock hosts.

## Modification times

An agent's overwrite and flush reach no server. A log entry per sync would put Raft on the write path. Reporting in heartbeats leaves a
window in which a backup misses a flushed write. Asking the holder at each GETATTR is exact, but makes `ls -l` wait for every hypervisor.
So a file with a native write layout reports the current time, as its change attribute already differed on every call, and the end of the
layout stores the time. An idle running guest is copied again by each backup.

## Errors that became 0 bytes

If LAYOUTGET fails with a status that Linux calls fatal, `O_DIRECT` I/O returns the bytes completed, which is 0. We knew of ENOSPC and
EACCES on writes. The source lists five more statuses, and reads behave alike, where 0 means the end of the file. All become BADLAYOUT.

## Set-user-ID bits

LAYOUTGET cleared the bits, but a layout is shared by all users of a host and outlives `chmod`. The kernel also refreshes its cached mode
only after a WRITE. So a file with either bit gets no stock write layout, and setting a bit recalls those that exist.

## SEEK_DATA

A write 64 MiB past the end of an empty file allocated the 4 MiB around it, which SEEK_DATA reports. POSIX allows that, but xfstests
generic/490 expects the granularity that it measured on a small file. Tracking written blocks would cost a log entry per first write.
A stock client's write that skips a whole extent now allocates only from its own 16 KiB onward. Appends and native clients are unchanged.
