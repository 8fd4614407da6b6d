# Moving images by load: built, measured and removed

On [separate machines](separate-machines.md), hosts wait for their slowest unit, and placement ignores load. So we let the leader move images
off a slow unit. No gain repeated. Commits 1bf9bd7, 303a58a and ff17070 hold the code, its tests and its documentation; 0401333 removed it.

## Design

Each unit reported the time spent in reads and flushes, and kept the offsets of 1,024 sampled bytes. The leader mapped those to images, and
moved an image with the batches of `image relocate`.

The first planner moved images only off a unit with 1.25 times the mean load. We dropped it unmeasured, because of the leader's samples: at
saturation, the units with 20-70 ms of latency mostly carried less than the mean. The second planner selected by latency:

| Choice | Rule |
|---|---|
| Source | Its latency exceeds `balance_latency` and twice the median for 3 s, and its load is over half of the mean |
| Image | The busiest that fits and has transferred its own size during the overload |
| Destination | The least loaded unit of the faster half, kept below the load at which it was last overloaded |

## Results

The machines and commands are those of [separate-machines.md](separate-machines.md), with `balance_latency = "8ms"`. Runs alternated, each on new
units, and the one without moves always came first. None had a violation. Rates are thousand saved writes a second.

| Workload | Without | With | Moves |
|---|---|---|---|
| Saturation, 4 units | 267, 298, 307 | 299, 262, 333 | 4, 1, 2 |
| Saturation, 16 units | 1,010, 1,016, 991 | 1,063, 928, 1,083 | 16, 20, 21 |
| Saturation, 64 units | 4,606, 4,784, 4,475 | 4,279, 4,630, 4,424 | 67, 53, 48 |
| Saturation, 4 units, one capped at 125 MB/s | 213, 196, 225 | 207, 222, 207 | 6, 4, 3 |
| Peak, 64 units: rate (sync p99, s) | 1,497 (2.4) | 1,494 (1.9) | 24 |
| The same at depth 512, for 30 s | 1,498 (0.9), 1,502 (2.1) | 1,487 (2.2), 1,478 (9.0) | 6, 27 |
| A quarter of that on 16 units: sync p99, s | 0.29, 2.2, 0.87 | 0.06, 1.6, 6.0 | not counted |

Wrong guess: the very first run with moves, 50 s on 16 units, saved 1,128 thousand, or 87% of the link, and we landed the code on that evidence. The
variation between runs is as large: in the run with 928, one load machine lost 60% of its CPU time. On one overloaded machine, three runs
with `--balance-latency 8ms` moved nothing.

## Why it did not help

These are inferences from the samples; we tested none by itself.

- Which units are slow changes within tens of seconds, and so faster than moves can follow.
- At saturation a unit's busiest image is about 5% of its load, and a unit gave up at most one every 3 s. A run of 30 s may be too short for a gain.
- Load machines are slow too, and no move helps their hosts.
- The capped unit was close to half of the mean load, where the planner stops.

A real image makes a move far more costly than these of 16-36 MiB: 40 GiB take many minutes, and the guest stalls for half of that time.
A cluster with steady machines and a lasting imbalance might still gain. We had none, and [`unit rebalance`](rebalance.md) now covers that case.
