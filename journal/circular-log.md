# A circular log in front of home locations

The [first log engine](unit-store.md) needed 3.3 times the space of its data to be fast, scattered that data, and had no change numbers.
tmpfs had an engine of its own. One engine replaces both; commit 2f16b4c is the last that has them.

## Against the first log

Commits 2f16b4c and 23cc556, alternating, on an idle 32-core AMD EPYC VM with a virtual disk. Both had the replication of release 0.2.0, and one
call of the store for each write. The disk rows are `go test ./internal/unit/store -run - -bench SteadyState -benchtime 1x -units 2 -working-set-mib 512
-passes 1 -flush-depth 128`: all data is warm, with Zipf 0.9. The first log had `-spare-ratio 0.25`. The runs last seconds, and fio did not run beside them.

| | First log | Circular log |
|---|---|---|
| Disk: thousand saved writes/s | 92, 96, 96 | 108, 107, 98 |
| Space over live data | 1.39 | 1.19 |
| Write amplification | 2.8-2.9, without headers and index | 1.67 |
| Cold 1 MiB reads/s after those writes | 700, 751, 786 | 1,428, 1,395, 1,123 |
| Cold 4 KiB reads, thousand/s | 19, 24, 27 | 21, 23, 22 |
| Sequential first writes, thousand blocks/s | 649, 637, 480 | 281, 276, 264 |
| tmpfs, mirrored, 75,000 writes/s on four cores: units' µs per write | 22.3, 22.3, 23.1 | 21.4, 22.0, 20.5 |
| The same: sync p99, ms | 13.1, 7.3, 6.5 | 3.6, 9.7, 3.5 |

The tmpfs command is that of [CPU per write](unit-write-path.md), with `warmup_s=4`.

The circular log loses on first writes, which reach the disk twice. Writing large ones straight home would fix that, and is not built. With all
data warm it should also lose to the first log at three times the space, which saved over 300,000 writes/s in earlier runs. We chose it because real units are not a third full.

## Decisions

- **No truncation and no commit point.** They were written, and removed before the first commit: a returning replica lists its own newer
  blocks by their change numbers, and gets them again. Destaging therefore waits only for the local disk, and a lost peer cannot fill the log.
- **The checkpoint lists the segments in order,** free ones too. Frames need no links, and the log grows or shrinks with any checkpoint.
- **Table entries of 16 bytes, not 8.** Each has an exact change number and its own checksum. The table is 0.4% of the data. If a unit of 16 TiB is
  written uniformly, a sweep rewrites most of its 64 GiB for each 128 GiB of log (computed).
- **A log of at most 128 GiB,** so that its index takes at most 1.3 GiB (computed). No restart of that size was timed.
- **A fixed log of 32 MiB on tmpfs,** to keep a sweep short on a unit with one processor. Larger ones were not measured.
- **Home chunks of 64 KiB, allocated but not written beforehand.** A lone first write then wastes 60 KiB, about 3% of `curlew-disk`. Other sizes were not measured.

## What the tests found

- The block number was the seed of an entry's CRC. A seed is equivalent to flipped bits in the first word, so the single-bit correction
  turned a neighbour's entry into a valid one. The CRC is now combined with a hash of the block number.
- Recovery kept the first frames of a torn record, with change numbers above the head. The random power-loss test found it.
