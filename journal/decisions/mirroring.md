# Mirroring

## One stream per epoch

The hard cases of a pair are the reconnections: either replica may have restarted, lost unflushed writes, or come back old. Instead of
resuming a stream safely, any break between in-sync replicas ends the epoch. The servers pick one survivor, and the same resynchronization handles
every case. The price is a period with one eligible copy after every restart, which is long if the primary restarted, because its record of changed regions is in memory.

A read lease would save the round trip that each read makes to the secondary, but would make safety depend on clocks.

## What went wrong

- **Saved writes were lost in a random-fault run.** A primary was restored from a copy 1.5 s old during a leader change, was judged current, and
  overwrote its secondary. The run could not be repeated on demand. Reading the code found four ways for it to happen, and all are closed:
  1. The stores' flush counters also rose by themselves, for example with each log record. I had expected that drift to be negligible;
     one 16 MiB write made it 20. An old disk could look newer than the secondary and than every host. The counter is now exact.
  2. A rebooted primary continued alone if the secondary was silent. It now waits.
  3. The leader could compare it with a status of the secondary from before the restart.
  4. A reconcile request meant for the old process could reach the new one.
- **A deposed primary accepted logins.** The simulator found that a host then takes its earlier write as settled, while that write is still
  queued on the new primary. A login now waits for the secondary's confirmation, like a read.
- **A deposed primary answered pings,** so hosts would have waited on it for ever. It now closes its sessions after 0.6 s.
- **One corrupt block would have stopped every resynchronization.** It is now copied as a corrupt block.

## Pauses

The longest sync, in seconds, of `fencefs bench --workload smoke --unit-replicas 2 --set units=2 --set rate_ops_per_s=3000` with one 6 s event
(8-core virtual machine, tmpfs, four runs at a time, the worse of two, no violation):

| Event | On the primary | On the secondary |
|---|---|---|
| `kill_unit` | 0.86 | 0.15 |
| `pause_unit` | 2.28 | 1.31 |
| `power_cycle_unit` | 0.78 | 0.30 |
| `wipe_unit_replica` | 0.77 | 0.20 |
| `roll_back_unit_replica` | 0.75 | 0.19 |
| `partition_unit_from_hosts` | 2.38 | 0.05 |
| `partition_unit_from_servers` | 0.62 | 0.02 |
| `partition_unit_from_mirror` | 1.33 | 1.36 |

One pass on a machine that other work overloaded had three pauses above 3 s, the longest 8.7 s.

A primary with a silent portal at first paused I/O for the whole event, because the leader's idle session noticed nothing. With a probe it took 2.9-3.1 s,
twice the hosts' silence timeout of 1.5 s. The table is with 1.2 s, which made a paused primary cost more than the earlier 1.5 s.

On three virtual machines (two with 2 cores for the replicas, on disk), one holding three primaries and a secondary was destroyed under 10,000 requests/s.
The longest sync took 1.9 s, and 3.7 M sectors verified with no violation and no error.

## Cost

The goal was 55% of the unmirrored rate on the same cores. It is missed. Command and machine as in [iscsi-target.md](iscsi-target.md), with `--set duration_s=5`:

| | Thousand saved writes/s | Unit CPU per write (µs) | Host CPU (µs) |
|---|---|---|---|
| Unmirrored | 752, 708, 775 | 3.3, 3.5, 3.4 | 6.4, 6.9, 6.3 |
| Mirrored | 293, 228, 254 | 15.2, 18.5, 16.9 | 8.5, 11.7, 10.3 |
| Mirrored, prototype of `mirror_cleartext` | 372, 331, 353 | 10.5, 11.6, 10.9 | 8.5, 9.6, 9.0 |

A profile of both replicas has 32% in system calls, 22% in AES-GCM, 20% in the two stores and 11% in memory copies, part of which are the stores'. AES-GCM alone
costs about 3.8 µs a write, more than a whole unmirrored write. Encryption stays the default, with the switch for private links. A quarter of the
Curlew peak (375,000/s) was not held on these 8 cores; 125,000/s was, with a sync p99 of 28-62 ms.

A wrong guess: the copies are slow because megabytes of backlog leave the cache, so a small stream buffer should help. In one run each, a limit of 8 MiB
gave 288,000 writes/s, 512 KiB gave 258,000, and 256 KiB with 200 KiB socket buffers gave 227,000.

### Threads, copies and congestion control

`fencefs bench --workload curlew-saturation --unit-dir /dev/shm --unit-replicas 2` with 55 hosts, 4 units, 1,000 images, 2,500 allocations a minute,
a 1 MiB working set and 5 s after 2 s of warm-up, on an idle 8-core AMD EPYC virtual machine. Runs alternated within each row.
One binary varied from 319,000 to 445,000 writes/s, so small differences are not significant.

| Change (the later rows include the first) | Thousand writes/s without | With | Kept |
|---|---|---|---|
| The benchmark pins each replica with GOMAXPROCS=1, as it did unmirrored units | 258, 254, 264 | 321, 360, 347 | yes |
| The sender yields before it takes a batch | 355, 361 | 355, 355 | no |
| Stream buffers of 64 KiB instead of 256 KiB | 355, 361 | 378, 330 | no |
| TLS reads from the socket without a buffer | 355, 361, 363, 329, 332 | 387, 388, 366, 354, 348 | no: possibly 5%, not confirmed |
| Reno instead of the machine's BBR, set after connecting | 355, 361 | 427, 395 | no: 332-389 in six later runs together with unbuffered reads |
| Reno, set before connecting | 363, 329, 332 | 482, 364, 340 | no: within the variation |

Pinning reduced unit CPU from 18.0-18.4 to 12.9-14.3 µs a write. Unmirrored runs in that series gave 814, 778 and 786 thousand, so the ratio rose from 33%
to 43%, and the goal is still missed. A profile divides the 13.6 µs into 3.3 for AES-GCM, 1.7 for copies in user space, about 1.9 for the two stores without
their copies, and 0.8 for the kernel's copy on receive. The rest is spread over many functions, the largest of them in loopback TCP.

## Resynchronizing scattered data on a disk

Comparing 70 MB of randomly written data took 24-29 s between two 2-core machines. Two reads were serial: the secondary compared inside the stream,
and the primary read each differing chunk again under its range lock. `go test ./internal/unit -run - -bench Resync -benchtime 3x -cpu 4`,
32-core VM under other load, ext4, seconds, alternating:

| Secondary | Before | Concurrent comparisons | And no second read of an unchanged chunk |
|---|---|---|---|
| Current | 0.87, 1.17, 0.94 | 0.60, 0.59, 0.66 | 0.69, 0.68, 0.76 |
| Empty | 0.73, 0.59, 0.73 | 0.71, 0.75, 0.92 | 0.53, 0.53, 0.53 |

The gain should grow with the disk's latency; the two machines were not measured again. At the default `resync_rate` every variant takes 1.05 s.
