# Aged images

After a simulated month an 80 GiB image has about 10,000 extents. Three things then cost far more than on a fresh one.
Every figure here is from 32 shared cores with a load average of 30 to 400, so times are upper bounds.

## One server call stopped a whole image

Each blocking call was a step, and nothing started on an inode during a step. While no server answered, one first write
stopped every later read and overwrite.

| Option | Result |
|---|---|
| Run steps concurrently, under range locks | Rejected by reading: every step reads the inode without the mutex, and recalls, takes and replays rely on being alone |
| Let steps wait until all calls have ended | Rejected: a sub-sector write or a new login to a unit would then wait for a server, which they did not before |
| **Calls beside the steps** | Chosen. A call's result is applied only between steps. The steps that return a layout, take the image or change the key wait for the calls |

Replies now overtake each other. A fetch therefore carries the ranges that were freed or written through the server while it ran, and the
cache wins there. With that list removed, `TestModel/DelayedServer` reads wrong data. A deallocation drains only its own blocks: their
records, their layout commits and the reads in flight. An overwrite pays one more branch.

Throughput did not change measurably. `fencefs bench` with 4 hosts, 2 units on tmpfs, 32 empty images with working sets of 512 MiB, 4 KiB writes at
depth 128 and 1 s per run, alternated, saved 311,824; 279,360; 234,840 writes a second before, and 276,632; 124,888; 322,256 after. At most 4,200 writes
of each run were first writes, so that is not their rate.

What failed:

- An unreachable unit's error is transient, so the first version repeated the login for ever instead of going through the server.
- A discard is widened to its run of adjacent discards. A blocked write has not yet ended that run, so the widened discard would
  pass it and be out of order. The run now restarts at such a write.

## A cold map cost a round trip per 256 extents

A native reader's first grant now covers the image, since any writer recalls all of it anyway. Later listings need no log entry. The client
fetches 4,096 entries per call in the background, four calls per client at most. Misses do not wait for that.

| Extents and holes | From the first read until all are cached, three runs | Log entries |
|---|---|---|
| 20,000 (80 GiB, aged) | 19; 26; 17 ms | 1 |
| 120,000 | 111; 147; 101 ms | not counted |

The images were those of `createFragmentedImage`, in a test cluster. A 2 TiB image has up to 500,000 entries, so about 0.6 s by extrapolation.

The take keeps a read layout's extents without a version number, because nothing changes them while the layout is held. Wrong guess: that holds for
every take. A former holder's take commits its orphans, which the read layout has listed as holes, so its cache is dropped.

`qemu-img map` is not fixed. QEMU asks for one region at a time, and each answer needs a round trip to the unit (safety rule 12): 20,000
regions took 9.2 s, which is the 0.4 ms of one read each.

## Trims fragmented a full pool without bound

`go test ./internal/metadata -run xxx -bench Aging -benchtime 1x` runs the real commands for four half-allocated images of 80 GiB in a pool that is 95% full,
with 3,600 allocations per image and day, and trims of 1 to 64 MiB at any block.

| Variant | Extents per image: day 30; 90; 365 | Free runs | Whole allocations that were split, of 5.3 M |
|---|---|---|---|
| 0.2.0, in an earlier simulation | 36,000 on a unit 95% full; on a full one 48,000; 132,000; - | | |
| At most 256 unaligned extents per image, and headroom | 10,354; 10,350; 10,355 | 2,758; 4,315; 4,774 | 15,078, all after day 90 |
| **The same, with whole extents aligned on the unit** | 10,348; 10,349; 10,347 | 1,007; 1,006; 1,016 | 0 |

The second row passed a test of 20 days. Each cut shifted the extents that were allocated behind it, until all free space was remainders.
Headroom and placement by size were not measured by themselves.

Freeing only whole extents from the start is simpler, but a 1 MiB discard of a fresh image would stop returning space. The price of
the limit is address space: what a trim leaves of an extent stays allocated. The client keeps a run of small discards across its
deallocations for that reason, and a client of 0.2.0 does not. A relocation ignores headroom, or it would move data back to its source for ever.

## Left

- A handoff's recall and each batch of a relocation still drop the map, which is then fetched again.
- A first write is saved after six round trips. Committing its extent at the grant would make it four, and halve the log entries.
- The cache is a sorted slice, so a first write into a map of 500,000 entries moves megabytes.
- `fencefs status` warns about a full pool, but not about one full unit.
