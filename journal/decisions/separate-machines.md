# 4, 16 and 64 units on separate machines

The targets were 85% of the link or disk limit, linear growth, nearly idle servers, and 1.5 M saved writes a second at 64 units.
Growth is close to linear, and 64 units save 4.6 M. We missed the 85% at 16 and 64 units, and the servers use up to two cores.
`curlew-peak` gets its 1.5 M, but with a sync p99 of seconds. [Moving images by load](load-balancing.md) cured neither miss.

## Method

AMD EPYC VMs with 4 GiB per core: three 4-core servers, one 4-core machine per unmirrored unit, and one 8-core load machine per
two units. Units use the log engine on ext4 on a virtio disk; what the hypervisor does with a flush is unknown. The network is a
userspace tunnel (MTU 60,000) that uses the machines' own cores. Machines differ in speed, and each varies from minute to minute:
the hypervisor took 0-61% of a machine's CPU time during a run (steal time).

For U units, the shape scales to 13.75 U hosts and 250 U images:

```sh
fencefs bench --config admin.toml --workload curlew-saturation --machines $((U/2)) --listen :7000 \
  --set units=$U --set hosts=$((220*U/16)) --set images=$((250*U)) \
  --set allocations_per_minute=$((625*U)) --set migrations_per_hour=$((300*U/16))
fencefs bench --config admin.toml --join FIRST_MACHINE:7000    # every other load machine
```

A throwaway probe measured the limits on all of the same machines at once. Link: 16 independent TCP streams of 256 KiB writes from each
load machine, for 6 s, before the runs and after each. Disk: four sequential O_DIRECT writers with an `fdatasync` per 4 MiB, for 5 s, which
may be a burst rate.

## Saturation

Each run lasted 30 s on new units and verified its data, with no violation and no unexpected error. The 64-unit runs used commit ff17070,
and the others a build shortly before it, all without moves by load. The share is that of the mean of the four link measurements.

| Units | Thousand saved writes/s | Median per unit | Link, GB/s | Disks, GB/s | Share of link | Sync p99, ms | Cores of all 3 servers |
|--:|---|--:|--:|--:|--:|--:|--:|
| 4 | 267, 298, 307 | 74 | 1.23-1.51 | 9.7 | 80-92% | 49-100 | 0.3-0.4 |
| 16 | 1,010, 1,016, 991 | 63 | 5.20-5.60 | 44 | 75-77% | 90-109 | 0.9 |
| 64 | 4,606, 4,784, 4,475 | 72 | 24.9-26.4 | 342 | 71-76% | 79-155 | 1.7-1.9 |

Shorter rehearsals saved 274 and 232 thousand on another four units (the second at 59% of their link), and 1,011 thousand on these 16.

An earlier series (commits 7aa463e and 29ffbfe, with the fixes below) had other machines and slower links, so the difference is no measure of the code:

| Units | Thousand saved writes/s | Link, GB/s | Disks, GB/s | Share of link | Sync p99, ms | Cores of all 3 servers |
|--:|---|--:|--:|--:|--:|--:|
| 4 | 203, 234, 225 | 1.10 | 19 | 75-87% | 92-110 | 0.7-0.8 |
| 16 | 916, 895, 896 | 4.60 | 58 | 80-82% | 127-157 | 1.3-1.5 |
| 64 | 3,585, 3,322, 3,528 | 21.9, 21.0 | 294, 257 | 65-69% | 122-159 | 2.3-2.7 |

## The gap to 85%

The link probe's streams are independent, so a fast machine makes up for a slow one. A host's 16 slots are shared among its units, and
collect at the slowest. To separate that from fencefs, the probe sent 33 KB requests with 432-byte replies from 28 hosts of 16 slots on each
load machine, and stored nothing. Either each slot kept its unit, or it drew a random one for each request. One 6 s run each, in GB/s:

| Cluster | Streams | Slots keep their unit | Slots are shared | fencefs |
|---|--:|--:|--:|--:|
| 4 units, one with about 50% steal time | 1.61 | 1.65 | 1.06 | 0.95 |
| 4 units of the table above | 1.36 | 1.33 | 1.37 | 1.09-1.26 |
| 16 units | 5.42 | 5.15 | 3.99 | 4.06-4.16 |
| 64 units | 25.7 | 24.3 | 18.3 | 18.3-19.6 |
| 4 units, one capped at 125 MB/s | | 1.57 | 0.50 | 0.80-0.92 |

- Wrong guess: that small messages explain the gap. They cost at most 6%.
- Sharing the slots alone reproduces the gap at 16 and 64 units, with no fencefs code. With a capped unit, the probe gets exactly four times the cap.
  fencefs gets more, probably because its hosts have unequal shares on that unit.
- The tunnel is the next limit. Its process takes 85-93% of a core on the average load machine under streams, and 76-82% under fencefs.
  We did not separate slow load machines from slow units.
- A unit uses 0.9 of its 4 cores, and its profile is flat: 28% commits the log, 17% stores writes, 20% is socket I/O, and 25% is the Go scheduler.
  We found nothing there that could close the gap.

## The peak

`curlew-peak` offers 1.5 M writes/s; here on 64 units, with 220 hosts and 4,000 images unless noted. No run had a violation.

| Series | `queue_depth_per_host` | Seconds | Thousand saved writes/s | Sync p50, ms | Sync p99, s |
|---|--:|--:|---|---|---|
| ff17070 | 64 | 60 | 1,497 | 3.7 | 2.4 |
| ff17070 | 512 | 30 | 1,498, 1,502 | 3.8, 3.7 | 0.9, 2.1 |
| Earlier, 880 hosts and 16,000 images | 64 | 60 | 1,474 | 7.3 | 15.6 |
| Earlier | 64 | 60 | 1,427 | 6.0 | 21.5 |
| Earlier | 512 | 60 | 1,473, 1,467 | 5.4, 6.4 | 15.4, 17.0 |

A few hot images fall behind by seconds. Wrong guess: that the busiest unit is the cause. It received 178-225 MB/s, and the average unit
carries 300 at saturation. On 16 units, those with high latency often had an average load, or less, on a machine that had lost much of its CPU time.
An image at its cap needs 2,500 syncs a second, and at depth 64 the generator gives it at most 24 slots. It falls behind whenever
a sync takes over 9.6 ms, whether its unit or its load machine is slow. That does not explain depth 512, where we suspect TCP losses on
slow machines: one lagging connection, under Reno, had 1.3 MB unsent behind a window of 15 segments.

Two other presets ran once each for 20 s on the 64 units, whose round trip was about 2.4 ms:

| Preset | Thousand saved writes/s | Handoff p50, p99, ms | Takeover p50, p99, s | Uninvolved sync p50, p99 |
|---|--:|---|---|---|
| `curlew-handoffs` | 1,466 | 14, 60 (334 samples) | | 4.8 ms, 5.2 s |
| `host-death-in-storm` | 1,402 | 52, 92 | 1.88, 1.91 | 4.9 ms, 4.9 s |

## Replacing BBR gained nothing

The machines use BBR, which sizes its window from the lowest round-trip time. Commit b0bdd27 switched data connections to Reno. The first
comparison gave a sync p99 of 0.5-3.3 s with BBR and 11-20 ms without, but that came from where the hot images happened to land: with
fixed placement there was no gain. Only those figures survive. A later pair of alternating 15 s runs, of a quarter of the peak
on 16 units at depth 512, gave 29 and 42 ms with BBR, and 11,274 and 96 ms with Reno. Commit 5107449 removed it.

## A congested link makes hosts retire their keys

With one of four units capped at 125 MB/s, the 55 hosts counted 15-26 fences a run. Those that we looked up were keys retired by their own
clients, as a client does when a unit stays silent for it but not for the server. No request failed, and the slowest sync took 11 s.
Without a cap, three of the saturation runs counted one or four fences; the one that we looked up was also such a retirement.

## What 880 hosts broke

**Starting together deposed the leader.** Each host logged in to all 64 units at once, which put up to 56,320 requests on the leader.
Those that waited for admission woke at every state change (13-24% of its CPU). Heartbeats became overdue, and the hosts
searched for a leader with new TLS handshakes (20%).

| Version | Time to start 880 hosts, s | Elections |
|---|---|---|
| Original, two runs | 31, 15 | 5, 3 |
| The search for the leader backs off to 400 ms instead of polling every 50 ms | 43 | 2 |
| Also one login at a time (chosen), one run | 2.6 | 0 |

The backoff was the first guess, and did not suffice. Logins now overlap the prefill, which grew from 43 to 56 s. Over six kills,
pauses and partitions of the leader under `smoke`, the slowest sync took 1.03 s with these changes and 0.97 s before.

**Two healthy hosts were fenced** in the first 64-unit run of the earlier series, for not returning a layout within 10 s. Reading the code showed that
a late BIND_CONN_TO_SESSION from an abandoned connection replaces the live back channel, so that recalls are lost. The server
now keeps every bound connection. We did not reproduce the race, and no later handoff took over 0.3 s.
One fence in the third 16-unit run of that series is unexplained, because its log was not kept.
Its last peak run counted 660 fences: the idle timeout of keys, with no layouts, left by the hosts of an earlier run.
