# What a write costs at the peak

At saturation a write costs the host 6 µs. At the peak it costs 12.6 µs, and the machine is 95% busy. All runs here are half of Curlew's
shape on 16 cores of a 32-vCPU EPYC VM, on tmpfs, while other work loaded the other 16.

We first blamed wake-ups. A trace of context switches showed about 700 a second per host, many of only 20 µs, which explains a third of the gap.
The rest is that each write meets a different image, and so about 20 cold pages. One prefetch instruction for a cold page took 0.3 µs: a nested page walk.

CPU time per write is a poor measure in an open loop. Whatever is saved goes into more frequent wake-ups, so the total stays at the machine's capacity.

| Change | Without | With | Outcome |
|---|---|---|---|
| Reno instead of BBR: host µs at the peak | 12.5, 12.7 | 12.6, 12.5 | No gain |
| Non-temporal copies into the retention log and the store: k writes/s at saturation | 1,336 | 1,367 | No gain: the kernel's copy then reads from memory |
| The same: sync p99 at the peak, ms | 159, 151 | 29, 31, and later 62-79 | The first two were noise |
| AVX-512 copies: k writes/s | 1,336 | 1,355 | No gain |
| The unit prefetches one line of each block of a batch, and its checksum: unit µs at saturation | 3.53, 3.78, 3.88 | 2.99, 3.53, 3.28 | A gain of about 4% in total |
| Whole blocks instead of one line | 3.36, 3.46, 3.24 | 3.90, 3.69, 3.39 | Worse |
| The host prefetches its log's three pages: host µs at saturation | 5.78, 6.40, 5.82 | 6.14, 6.16, 5.84 | No gain |
| The same at the peak | 12.8, 12.9 | 12.1, 12.6 | Possibly 3% |

Only the unit's batch prefetch is on main (da4a7a3). Measured again by itself, it took saturation from 1,372, 1,498 and 1,353 to 1,582, 1,490 and
1,571 thousand writes/s, and the unit from 4.05, 4.01 and 4.20 to 3.32, 3.56 and 3.29 µs.

## Huge pages and profile-guided builds

Touching a random page of 1 GB takes 490 ns on this VM, and 270 ns with huge pages, so we expected them to shorten the tail. They did not.

| Change | Sync p99 at the peak without, ms | With |
|---|---|---|
| Huge pages for the host's heap and the checker's journal | 10.5, 18.6 | 13.1, 10.0 |
| Huge pages for the retention logs too | | Worse |
| A profile-guided build, which takes 78 s | 11.4, 11.5, 12.2 | 13.9, 13.4, 10.4 |

These were throwaway patches of a few lines, and a compiler flag.

We also considered `vmsplice` from the retention log, which would spare the host the kernel's copy. A profile at the peak put that copy and its page
allocation at 3% of the machine, less than a second system call and pinning the pages would cost, so it was not built.
