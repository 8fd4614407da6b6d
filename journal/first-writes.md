# First writes into new extents

## Problem

A first write took six serial round trips until it was saved: two each for the allocation, the mirrored flush and the commit. Each also had
its own call and log entry. The targets are four round trips and 100,000 a second.

## Round trips

| Option | Verdict |
|---|---|
| Commit the extent at its grant | Not built. It needs the fewest calls, but a host that crashes before any sync would no longer leave a hole |
| **Send the commit beside the flush** (bfde17f) | Four round trips, counted from the code. The extent is zeroed, so an early commit exposes only zeros or the file's own writes |

A new size still follows the flush, or a crash could show zeros in place of an append. An append to an ordinary file therefore still takes six.
A file has at most two commits in flight, so a third sync can wait for one of them.

## Rate

The waiting first writes of one image now share a call and a log entry (15a212a). These are single runs of the *New extents* shape of
[request-shapes.md](request-shapes.md), on 32 cores shared with builds, with units on tmpfs and server logs on disk. They were 37 minutes apart,
not alternated, and the changes were not measured by themselves.

| Build | Saved writes/s | Write p50, ms | Sync p99, ms | Server CPU per write, µs |
|---|---|---|---|---|
| f053d3b | 13,104 | 7.6 | 36 | 297 |
| Both changes, and a prototype that zeroed larger batches during a burst | 19,588 | 5.4 | 16 | 193 |

The prototype was dropped for 186a8ab, which also zeroes in large batches. That combination has not been measured.

The rate is missed. The shape has 256 requests in flight, so 100,000 a second needs an allocation in about 2 ms. We expected batching to remove
most of the leader's work, but it still used 2.3 cores: 24% in system calls, 18% in the Raft goroutine and 17% in the handlers of allocations
and commits. Applying the entries takes 12 to 16 µs per write on one goroutine, which alone limits the rate to 60,000-80,000.

Not tried: one call for all the images of a host, and space that is leased to a host ahead of its writes, which would take the allocation off the write's path.
