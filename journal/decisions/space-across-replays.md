# Keeping a write's space across a replay

## Problem

"Space is allocated before a write completes" did not survive a fence. The fence freed the uncommitted extents, another image took the
space, and the replay waited for ever. A replayed zeroing went through DEALLOCATE, so it also freed what `NO_HOLE` had allocated.

## Uncommitted extents

| Option | Verdict |
|---|---|
| Commit them at the fence | Three lines, and exposes only zeros or the file's own writes. But a host that crashes before its commit must leave a hole (safety rule 11) |
| Reserve a byte count for the file | Not built. Rounding, placement and drains make a count an estimate |
| Move them to a new table | Not built. Deletion, truncation, restore and `check` would each have to learn of it |
| Leave them provisional, without a layout | Chosen |

Such an *orphan* may hold writes of its holder, so it cannot be granted as zeroed space again. The holder's next write access commits it,
and the replay then rewrites every sector that the holder had written there. Any other writer frees it first. So does a relocation, after which
a replay into a full pool gives `ENOSPC` and [keeps its writes](rejected-writes.md).

## Zeroing

Writing zeros with WRITE would send up to 64 MiB per record, and fill a thin unit. A companion procedure would have no slot and no stateid, so a
retransmission could land late. NFSv4.2's WRITE_SAME has both. The server implements it for zeros only, and stops at the file's size, because a
record covers whole sectors and must not extend the file.

## Deferred discards

Freeing them was a step, and a step blocks its file, so overwrites stopped ten seconds into an outage of the servers. It now runs in the background,
while the cache shows the range as a hole. The first idea was to block only the requests that overlap it. That is unsafe: a LAYOUTGET for another
range lists these extents too, and would put them back into the cache. So every call that lists or writes extents waits for the deallocation.
