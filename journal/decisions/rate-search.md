# Searching for the highest rate

The main job's figure is the highest open-loop rate with a sync p99 of at most 10 ms. It took a dozen runs by hand, each of which
started 250 processes and prefilled 4,000 images, and the result was a range of a factor of two.

| Option | Why not |
|---|---|
| A script that runs `bench` per rate | Setting up and reading back take longer than a step |
| One ramp of the rate | A queue that builds up at one rate is charged to the next |
| Differences of cumulative histograms | They miss the requests that are still stalled at a step's end |
| **Steps on one cluster, each drained before the next** | Chosen: a step has exactly the measures of a whole run |

- **It starts low.** An overloaded step leaves cleaning and retained writes behind, which the next step would pay for.
- **A good p99 is not enough.** Arrivals that were never issued have no latency, so a step must also complete 99% of them, less the Poisson noise of a small count.
- **Short steps only steer.** They are optimistic, and a step whose tail alone failed gets a second try, because one stall would otherwise cap the whole
  bisection. We first retried only within three times the limit, but a stall of a shared machine is often longer. The result is always one whole confirmation,
  and no rate is confirmed twice. In the first search, on a busy machine, 52,300 writes/s passed for 1 s and 44,700 for 3 s.
- **The result is what was saved, not what was offered,** and 0 if any check fails.

## The vhost-user generator

QEMU without KVM is far too slow to generate the load, so the benchmark is the front end and the driver itself. To gain nothing over a guest, it takes an
interrupt for completions, sends a segment per page, and keeps one flush in flight, as Linux's block layer does. It is tested against qemu-storage-daemon,
which shares no code with it. It copies each payload once into guest memory, which a guest does not.

Its first random-fault runs failed in 4 of 18 seeds, each time because the agent refused a destination whose source was silent or had a full disk. That is
the ownership rule at work. The runner now abandons such a migration, as management would.

## Aged images

`extents_per_image` allocates through NFS, so it works on any running cluster and the servers' state is what real allocations leave. It is slow: 5,500 extents a
second for 64 images on 2 units of a busy machine. Extents of 4 KiB would need no zeroing to speak of, but would change what a first write costs. Writing
a metadata snapshot offline would be fastest, but ties the benchmark to that format and to the restore procedure.
