# Resynchronizing by change numbers

## Problem

The record of changed regions lived in the primary's memory. After any promotion or restart, all data was read and hashed on both replicas:
about 15 hours on one copy for 13 TiB. An interrupted comparison started again from zero.

## Options

| Design | Cost |
|---|---|
| Destage only committed records, and truncate a divergent tail | The commit point must reach each secondary. At most 8 MiB may be uncommitted, so hosts that never flush would force flushes. The store needs a durable truncation. A slow secondary stops the primary's destaging |
| **List the changes of both replicas since their last common record, and copy the union** (chosen) | The secondary lists its changes too. A copy may lower a block's change number |

The first was not built, so the choice is reasoned, not measured. In the second, a divergent tail is just more changed blocks, so one path serves a
restart, a promotion, an old disk and a survivor of three. The store knows nothing of replication.

A survivor stays eligible during its copy: each of its blocks has its own version or the new primary's, both include every saved write,
and no flush or read is answered until the copy is durable.

`lineage_test.go` drives the shipped lineage code through random promotions, interrupted copies and torn tails. Replicas diverge there without any of:
a new branch per promotion, durable stale ranges, a first record above both replicas' numbers, the secondary's list, or a flush before progress is stored.
That search is random, not exhaustive.

## Smaller decisions

- **Copies share the stream with new records.** On a separate connection, the secondary would read its table for each copy to see whether it was overtaken.
  In one stream, the primary drops overtaken copies from memory. At most two batches of 512 KiB are outstanding.
- **Connections carry fixed stripes,** so there is no reorder buffer. A stalled connection stalls the stream, as it would with one. The gain is not measured.
- **Equal checksums skip no copy.** CRC-32C would pass one differing block in 2^32, and a guest can choose it. A migrated pair is therefore copied once in full.
- **A copy that cannot keep up needs no special case,** because new writes go to the secondary from the start.
- **A stopping replica tells the leader** through a request that it holds open. A poll every 200 ms would alone use up the target for the pause.
