# 4, 16 and 64 units on separate machines

The targets were 85% of the link or disk limit, linear growth, nearly idle servers, and 1.5 M saved writes a second at 64 units.
Growth is linear and 64 units save 3.5 M. We missed the 85%, the leader is not idle, and `curlew-peak` was not held.

## Method

AMD EPYC VMs with 4 GiB per core: three 4-core servers, one 4-core machine per unmirrored unit, and one 8-core load machine per
two units. Units use the log engine on ext4 on a virtio disk; what the hypervisor does with a flush is unknown. The network is a
userspace tunnel (MTU 60,000) that uses the machines' own cores. Machines differ in speed by up to a factor of two.

For U units, the shape scales to 13.75 U hosts and 250 U images:

```sh
fencefs bench --config admin.toml --workload curlew-saturation --machines $((U/2)) --listen :7000 \
  --set units=$U --set hosts=$((220*U/16)) --set images=$((250*U)) \
  --set allocations_per_minute=$((625*U)) --set migrations_per_hour=$((300*U/16))
fencefs bench --config admin.toml --join FIRST_MACHINE:7000    # every other load machine
```

A throwaway probe measured the limits on all of the same machines at once. Link: 16 TCP streams of 256 KiB writes from each load
machine, for 6 s. Disk: four sequential O_DIRECT writers with an `fdatasync` per 4 MiB, for 8 s, which may be a burst rate.

## Saturation

Every run is listed. Each lasted 30 s and verified its data, with no violation and no unexpected error.

| Units | Thousand saved writes/s | Median per unit | Link, GB/s | Disks, GB/s | Share of link | Sync p99, ms | Cores of all 3 servers |
|--:|---|--:|--:|--:|--:|--:|--:|
| 4 | 203, 234, 225 | 56.3 | 1.10 | 19 | 75-87% | 92-110 | 0.7-0.8 |
| 16 | 916, 895, 896 | 56.0 | 4.60 | 58 | 80-82% | 127-157 | 1.3-1.5 |
| 64 | 3,585, 3,322, 3,528 | 55.1 | 21.9, 21.0 | 294, 257 | 65-69% | 122-159 | 2.3-2.7 |

The 4-unit runs used commit 7aa463e; the 16-unit runs and the first at 64 used 29ffbfe. The second at 64 also had the backoff and
the back channel fix described below, and the third had sequential logins too.

The share falls at 64 units because the probe got faster per unit (275 to about 335 MB/s); fencefs stayed near 230 MB/s.
Unit machines were 60% busy, and the unit process accounts for one of those 2.4 cores; we attribute the rest to the tunnel.
Wrong guess: that small messages explain the gap. A probe with 33 KB requests and 432-byte replies still moved 20.2 GB/s.
The untested explanation is that a host's 16 slots collect at its slowest unit, while the probe's streams are independent.

## The peak was not held

`curlew-peak` offers 1.5 M writes/s for 60 s; here on 64 units. No run had a violation.

| Hosts, images | `queue_depth_per_host` | Thousand saved writes/s | Sync p50, ms | Sync p99, s |
|---|--:|---|---|---|
| 880, 16,000 | 64 | 1,474 | 7.3 | 15.6 |
| 220, 4,000 | 64 | 1,427 | 6.0 | 21.5 |
| 220, 4,000 | 512 | 1,473, 1,467 | 5.4, 6.4 | 15.4, 17.0 |

Some images fall behind for the whole run, and a deeper queue does not cure it. The likely cause is that placement ignores load:
an image at its cap sends 82 MB/s, so three on one unit exceed what a unit carried at saturation. In the first run at depth 512 the
units wrote between 51 and 281 MB/s to their disks. `image relocate` now moves an image by
hand. Moving by load was not built: the servers do not see direct I/O.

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

**Two healthy hosts were fenced** in the first 64-unit run, for not returning a layout within 10 s. Reading the code showed that
a late BIND_CONN_TO_SESSION from an abandoned connection replaces the live back channel, so that recalls are lost. The server
now keeps every bound connection. We did not reproduce the race, and no later handoff took over 0.3 s.
One fence in the third 16-unit run is unexplained, because its log was not kept.
The last peak run counted 660 fences: the idle timeout of keys, with no layouts, left by the hosts of an earlier run.
