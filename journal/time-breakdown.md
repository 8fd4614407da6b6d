# Where the main job's time goes

**The question that needs separate machines.** One machine of 32 cores holds 143,000-261,000 of Curlew's 1.5 M writes/s, with all 32 replicas on one disk or in memory, and no real link.
At full size (220 hosts with an agent each, 16 mirrored pairs, 4,000 images), with a disk and a link for each replica, is the limit the processors, the links, the disks or waiting, and how far is it from a bare probe of the same machines?
The smallest cluster for that has 32 machines for the replicas, 3 for the servers, and 20 for the hosts, which need about 35 µs per write.

## Method

55 AMD EPYC virtual machines on shared hardware: 2 cores for a server, 4 for a replica, and 6 for 11 hosts with their agents. Each replica has ext4 on its own virtual disk, which writes 0.8-2.2 GB/s with O_DSYNC.
The network is a tunnel in user space with a round trip of about 2 ms. It takes the machines' own cores, and one busy core of it sends 330 MB/s. Processors differ by up to a factor of two, and the hypervisor took 0-67% of a machine's time (steal).

```sh
fencefs bench --config admin.toml --interface vhost-user --agent-config ... --machines 20 --listen :7000 \
  --workload curlew-peak --set warmup_s=8 --set duration_s=20 --json result.json
```

The phases and hosts are from that result. Each machine sampled `/proc/stat`, `/proc/diskstats`, its processes, its TCP send queues and the nodes' metrics every 2 s.
**The limit** is `tools/hopprobe` in a closed loop on the same machines, minutes earlier. It moves the same bytes over both hops to both disks, spread evenly, with no protocol, checksum or cipher. Each figure is one run.

## First table: commit acf0e78d, ring engine

The job is 20 s of the peak: 30 M saved writes. No run had a violation or an error.

| | Took | Limit | Hosts finished: half, 90%, last | Why the last were last |
|---|---|---|---|---|
| Create 4,000 images | 4.9 s | Under 0.2 s: 16 rounds of 256, each one round trip and one commit | One requester | Not traced. Each call has its own TLS handshake; the leader's samples were not saved |
| Prefill 16.8 GB | 18.1 s | 4.7 s, at the probe's 3.5 GB/s | 16.2, 17.9, 18.1 s | No tail. Primaries were 70% idle: the 256 open images collect at the slowest pairs (inferred) |
| **The job** | **51 s, at 590,000/s** | **35 s, at the probe's 865,000/s** | **39, 88, 231 s**, computed from each host's offered and saved rate | More work: the last 22 hosts were offered 7,000-33,000/s, and the median one 5,000 |
| Sync and close | 5.8 s | As for the creation | 5.7, 5.7, 5.8 s | Not traced |
| Read back | 11.0 s | 3.2 s, at 330 MB/s from each primary | 10.2, 10.7, 11.0 s | No tail. The disks were 78% busy, and wrote 21,000 requests a second: the ring empties its log once writes stop |

| Share of a machine's processor time in the job | fencefs and generator | Tunnel | Kernel and sampler | Stolen | Idle, with disk I/O pending | Idle | Disk busy | Sends, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Primaries | 18% | 13% | 13% | 18% | 5% | 32% | 47% | 156 (74-221) |
| Secondaries | 11% | 7% | 10% | 21% | 5% | 46% | 39% | 0 |
| Hosts | 30% | 6% | 1% | 22% | 0% | 41% | 0% | 123 |
| Followers | 11% | 3% | 2% | 2% | 2% | 80% | 8% | 0 |

| Offered | Saved/s | Sync p50; p99 | The probe |
|---|--:|---|---|
| 1.5 M | 590,000 | 554 ms; 23 s, a growing backlog | |
| Closed loop | 663,000, with 82 fences | 39 ms; 2.1 s | 865,000; 62 ms; 0.6 s |
| 200,000 | 191,000 | 13 ms; 7.1 s | At 400,000: 9.6 ms; 1.6 s |
| 200,000, `log` engine | 174,000, with 84 fences | 18 ms; 15 s | |

At 1.5 M the `log` engine's primaries took 620,000-645,000 writes/s, by their own counters. The hosts' result of that run was not saved, nor a probe at 200,000/s.

**The machines mostly waited, and for one connection.** A flush took 80 ms on the mean primary, while its disk made 1,200 commits a second. Fifteen of 16 primaries had 2.8-3.7 MB in the send queue of their one mirror connection, though their tunnel used only 0.3-0.7 of its core.
The probe, with a connection for each host, drove it to 0.8-0.9.

**The tail is slow machines.** At 200,000/s, three primaries with 40-58% steal took 87-147 ms for a flush, and the other thirteen 2-13 ms. The secondaries of those three had under 2% steal and were 88% idle, and a primary has twice a secondary's work.
The probe's tail has the same cause: at 400,000/s its pairs' p99 ranged from 13 ms to 3.1 s.

**Congestion fences healthy hosts.** In the closed loop, 82 agents took a unit for unreachable and retired their keys on all units.

What follows: spread the mirror stream over connections; hand over from a primary that is slow for any reason, not only for its disk; never retire a key for congestion. Sixteen of these pairs cannot carry 1.5 M, whatever the software: the probe needs 28.

## Second table

**The question.** The mirror stream now has four connections, consecutive writes are one record, and congestion retires no key. How much of the gap to the probe do they close on separate machines, and does a handover from slow primaries shorten the tail?
Machines differ too much between clusters, so both commits alternate on one cluster of the same shape.

New machines, the same method, commit 6a0a52fb against acf0e78d, both with the ring. The probe reached 816,000/s before the runs and 805,000 after; its pairs ranged from 18,000 to 99,000. No run had a violation or an error, and no pair lost its secondary.

| | Took | Before | Limit | Hosts finished: half, 90%, last | Why the last were last |
|---|---|---|---|---|---|
| Create | 4.2 s | 5.3 s | 0.2 s | | Not traced |
| Prefill | 18.1 s | 20.4 s | 5.1 s | 17.6, 17.7, 18.1 s | No tail. Units were 75% idle; the leader's two cores were 75% busy |
| **The job** | **43 s, at 702,000/s** | **63 s, at 478,000/s** | **37 s** | **32, 76, 173 s** (before: 46, 111, 322), computed | More work: the last 22 hosts were offered 8,000-33,000/s |
| Sync and close | 3.7 s | 5.1 s | 0.2 s | 3.7, 3.7, 3.7 s | Not traced |
| Read back | 7.9 s | 9.5 s | 2.6 s | 7.3, 7.5, 7.9 s | No tail. The disks were 80% busy, with 15,000 writes a second from the ring's idle work |

| Share of processor time in the job | fencefs and generator | Tunnel | Kernel and sampler | Stolen | Idle, with disk I/O pending | Idle | Disk busy | Sends, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Primaries | 19% | 13% | 19% | 4% | 5% | 40% | 43% | 184 |
| Secondaries | 12% | 8% | 15% | 6% | 5% | 55% | 33% | 1 |
| Hosts | 32% | 6% | 2% | 12% | 0% | 48% | 0% | 146 |
| Servers | 13% | 4% | 4% | 0% | 2% | 78% | 7% | 0 |

| Offered | Thousand saved/s | Sync p50, ms | p99, s | Fences |
|---|---|---|---|---|
| Closed loop, before | 346, 338, 339 | 23, 80, 30 | 2.2, 1.9, 1.8 | 12, 7, 7 |
| Closed loop, after | 475, 638, 494 | 71, 66, 147 | 4.4, 1.3, 1.5 | 0, 0, 0 |
| 1.5 M, before; after | 478; 702 | 2,349; 199 | 24; 23 | 0 |
| 200,000, after | 186 | 9.3 | 12.8 | 0 |
| The same with trial handovers, and 45 s of warm-up | 195 | 8.7 | 22.8 | 0 |
| The probe at 200,000, spread evenly | 199 | 5.9 | 0.04 | |

The second closed loop also had `evict_without_slot`, and one handover in its prefill. The changes were not measured one by one here.

**The rate is 59-87% of the probe's, within twice the limit, and no healthy host was fenced.** What stands in the way:

1. **The links.** The probe itself needs 30 such pairs for 1.5 M. Primaries still wait for their mirror, with 4.3 MB queued on four connections, at 0.5 of the tunnel's core against the probe's 0.7.
2. **One image on a slow pair makes the whole tail.** At 200,000/s, half of the hosts had a p99 under 103 ms and 90% under 239 ms, but the last had 18.5 s. Fourteen pairs flushed in 2-6 ms. Two had a replica with 60% steal, and took 24 and 54 ms.
   The busiest image needs 12,000 writes/s with one flush in flight and at most 48 waiting syncs, so it falls behind for good once a flush takes about 16 ms. We infer that it was on one of those two.
3. **A trial handover did not help.** None happened at 200,000/s, and it cannot help where the secondary is the slow one. Moving the image, or replacing the replica, is untried.
4. **The leader paces the other phases,** at about 1 ms of its two cores for each image. Each admin call makes a TLS handshake. No profile was taken.

## Third table: enough pairs, and failures

**The question.** Does the production configuration hold 1.5 M for five minutes once it has enough pairs, and what does the loss of a machine at that rate do to the slowest requests? One machine holds a sixth of the rate, and has no second disk to lose.
The second table predicts the size. A pair saved 44,000/s, and the busiest unit takes over 1.4 times the mean, so 48 pairs. A host machine's tunnel sends about 250 MB/s, and the hosts need 100 cores, so 44 machines of 4 cores. One more machine has a free slot.

Commit 1de1b2d4 on 144 machines of 4 cores, with 5 hosts on each of the 44. They lost 18-24% of their time to the hypervisor on average, and up to 69%. Each figure is one run. The cluster was held for 17 minutes.
No run had a violation or an error, and `fencefs check` passed at the end. The probe reached 1,854,000/s in a closed loop, with pairs from 10,000 to 79,000. Offered 1.5 M evenly, it saved 1,438,000 with a p50 of 17 ms and a p99 of 5.8 s.

| The unchanged preset | Took | Limit | Hosts finished: half, 90%, last | Why the last were last |
|---|---|---|---|---|
| Create | 2.8 s | 0.2 s | | Not traced |
| Prefill | 12.0 s | 2.2 s, at the probe's 7.6 GB/s | 11.4, 11.6, 12.0 s | No tail |
| **The job** | **28 s, at 1,087,000/s** | **20 s, as offered; 16 s at the probe's rate** | **20, 40, 154 s**, computed | More work: the last 22 hosts were offered 8,000-33,000/s |
| Sync and close | 4.8 s | 0.2 s | 4.7, 4.8, 4.8 s | No tail |
| Read back | 11.2 s | 2.2 s | 10.0, 10.4, 11.2 s | No tail |

| Share of processor time in the job | fencefs and generator | Tunnel | Kernel and sampler | Stolen | Idle, with disk I/O pending | Idle | Disk busy | Sends, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Primaries | 16% | 10% | 11% | 23% | 5% | 34% | 47% | 92 |
| Secondaries | 12% | 7% | 9% | 22% | 4% | 47% | 38% | 1 |
| Hosts | 27% | 8% | 1% | 24% | 0% | 40% | 0% | 102 |
| Servers | 13% | 4% | 5% | 23% | 2% | 55% | 22% | 1 |

**The hosts waited for their own queue slots.** A sync took 26 ms in the mean agent, and holds one of the host's 64 slots meanwhile. A host that is offered 20,000 writes/s has 2,500 syncs a second, which alone need 65.
So the later runs changed the workload. Their gains are those of the benchmark, not of the product.

| 1.5 M offered | Seconds | Saved/s | Sync p50; p99 | Hosts' p99: half, 90% |
|---|--:|--:|---|---|
| The preset | 20 | 1,087,000 | 42 ms; 20 s | 3.5 s, 21 s |
| `queue_depth_per_host=512` | 20 | 1,425,000 | 49 ms; 17 s | 3.4 s, 9.8 s |
| And `max_image_ops_per_s=5000` | 300 | 1,473,000 | 36 ms; 62 s | 7.9 s, 63 s |
| The same, with a primary's power lost for 10 s, and another's machine destroyed | 110 | 1,431,000 | 36 ms; 45 s | 7.5 s, 49 s |
| The same with the Go client, and the three failures | 100 | 1,342,000 | 25 ms; 48 s | 12 s, 67 s |

With 512 slots the hosts finished after 20, 20 and 71 s. Every run carried 9,750-10,150 allocations a minute.

- **Storage machines.** Each secondary was the primary 1.1-1.3 s after the fault was ordered. The total rate showed no step. The rebooted replica was in sync 29 s after its start.
  With a timeout of 20 s, healing replaced the destroyed replica after 22 s, and the new one was in sync after 32 s. The tail hides what either did to other units.
- **The three failures** were a host with 400 images that died in a storm of 400 migrations, a pause of 45 s, and four hosts that died while they allocated. No unit's queue was stalled during the pause.
  The 481 takeovers took 3.5 s at the median and 5.9 s at most; the 409 handoffs took 189 ms and 822 ms at p99.
- **The tail is again the slowest pairs.** Their mean flush took 176-350 ms, against 24-38 ms over all, with 4-5 MB queued for the mirror. Their machines' stolen time was up to 53%. The probe has the same tail: ten of its pairs carried under 30,000/s.
  An image lives on one pair, so its backlog in the open loop grows for as long as that pair is saturated. Only moving images, or spreading each over pairs, would help. `unit rebalance` was not run.
- **Trial handovers did harm,** and are [removed](decisions/slow-disks.md). All these runs had them.

So 48 such pairs carry 98% of the rate for five minutes, with the changed workload, but nowhere near 10 ms. The p99 is ten times the probe's, over a run that is twenty times as long.

## Fourth table: below the probe's saturation

**The question.** The last probe had a p99 of 5.8 s, so it measured a saturated network. At what rate per pair does it keep its p99 under 20 ms, how close to it are we, and does that hold for enough pairs to carry 1.5 M?
One machine has no links. Eight pairs give the rate, and the rate gives the size of the full run.

### A few pairs

Commit c0c43413, on 37 machines of 2, 4 and 8 cores. The hypervisor took 4-69% of the time in which a machine had work, with a median of 34%. A machine kept its rank for minutes, and its size did not matter.

| The probe's p99 in ms, one run of 8 s, at writes/s per pair | 5,000 | 10,000 | 20,000 | 30,000 | 40,000 | A closed loop saves |
|---|--:|--:|--:|--:|--:|--:|
| Four pairs of 4 cores | 42 | 29 | 37 | 1,107 | 1,443 | 52,000 |
| Four pairs of 8 cores | 111 | 76 | 306 | 2,550 | 5,033 | 38,000 |

**No rate keeps the probe under 20 ms on machines as they come.** A single pair does, up to 40,000/s, for as long as neither of its machines is stolen from.
So we kept ten of the best machines, for two pairs, and alternated the probe with `curlew-peak` scaled to 12 hosts and 167 images. `image_zipf=0` made that as even as the probe. Each figure is a run of 7 s.

| Per pair | The probe: p50, ms | Ours | The probe: p99, ms | Ours |
|--:|---|---|---|---|
| 5,000 | 6.6; 6.8; 6.1 | 8.7; 9.4; 6.4 | 30; 36; 13 | 208; 40; 29 |
| 20,000 | 7.7; 9.2; 6.3 | 6.2; 10.5; 7.8 | 73; 83; 16 | 128; 178; 239 |
| 40,000 | 9.2; 41; 10.1 | 14.0; 10.2; 12.6 | 604; 2,886; 327 | 1,661; 38; 210 |

Two other series were discarded, because our script emptied the nodes while the benchmark still ran. The medians are level, and our p99 is 0.3-2.4 times the probe's by the middle run. Six further runs of 22-42 s at 20,000/s had 20-830 ms. We sampled their units every 100 ms, and the last one's sockets every 30 ms:

- **Stolen time.** A pair flushed in 2-4 ms with none, and in 9-30 ms once one replica lost a third to a half of its time.
- **The link stalls for about 200 ms,** every 10-40 s, also without steal. In the one stall that we traced, 3 MB were in the tunnel unacknowledged, and then came retransmissions. The secondary's window was open, and its disk was nearly idle.
- Wrong guess: BBR's probe for the round-trip time, which also takes 200 ms. Reno on the replicas had the same stalls, and a p99 of 133 and 51 ms against 178 and 20.

### The preset cannot be carried over these links

The generator gives an image at most 24 of its host's 64 slots, and a sync holds one until it returns. A guest has one flush in flight, so two consecutive flushes cover at most 24 syncs.
An image therefore saves at most **96 writes per flush**. The preset's seven hottest images need 20,000/s each, which is a flush of 4.8 ms. The probe's fastest median was 4.9 ms, at a light load.
Each of those images has 1.3% of all syncs, so the backlog of any one is the p99. With flushes of 10 ms, 17 images with 19% of the writes fall behind for good.

One image on the best pair saved 9,700, 11,300 and 11,600 writes/s, at 78-81 per flush. The probe with 12 requests in flight saved 14,300.
Sending held writes at 32 KiB instead of 256 KiB overlaps them with the previous flush. It won 9 of 11 alternating runs, by 13,800 to 11,300 at the median, but always ran second while steal fell.
The three quietest runs had 14,600, 14,100 and 13,400 against 13,300, 13,500 and 14,200. That gain is not shown, and it costs socket writes, so it was not kept.

### Full size

**The size.** Most pairs do not saturate at 20,000/s, so 1.5 M needs 70 pairs, and as many machines for the hosts. A sixth more are started, so that the worst can be left out.

Commit 457d3d0c, on 256 machines of 4 cores. A first probe ranked them by steal, and the worst 38 were left out. That left 70 pairs, 74 machines with three hosts each, the servers and a free slot. Each figure is one run.
No run had a violation or an error. The probe saved 3,008,000/s in a closed loop, with pairs from 14,000 to 56,000.

| The unchanged preset | Took | Limit | Hosts finished: half, 90%, last | Why the last were last |
|---|---|---|---|---|
| Create | 1.9 s | 0.2 s | | Not traced |
| Prefill | 12.1 s | 1.4 s, at the probe's 12.3 GB/s | 11.8, 11.9, 12.1 s | No tail. It took as long on 48 pairs, so the units do not set its pace |
| **The job** | **23.5 s, at 1,275,000/s** | **20 s, as offered; 10 s at the probe's rate** | **20, 27, 86 s**, computed | More work: the last 22 hosts were offered 8,000-33,000/s, and the median one 5,000 |
| Sync and close | 2.7 s | 0.2 s | 2.7, 2.7, 2.7 s | No tail |
| Read back | 8.3 s | 1.4 s | 7.9, 8.1, 8.3 s | No tail |

| Share of processor time in the job | fencefs and generator | Tunnel | Kernel and sampler | Stolen | Idle, with disk I/O pending | Idle | Disk busy | Sends, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Primaries | 15% | 12% | 19% | 8% | 11% | 35% | 37% | 77 |
| Secondaries | 11% | 7% | 13% | 9% | 11% | 48% | 32% | 0 |
| Hosts | 22% | 7% | 5% | 9% | 0% | 57% | 0% | 72 |
| Servers | 13% | 5% | 7% | 1% | 5% | 70% | 17% | 2 |
| The probe's primaries at 1.5 M | 13% | 14% | 20% | 8% | 8% | 37% | 31% | 90 |

The hot images' hosts waited for their queue slots, as computed above. The later runs therefore have the third table's *changed* workload, `queue_depth_per_host=512` and `max_image_ops_per_s=5000`. That gain is the benchmark's.

| 1.5 M offered | Pairs | Seconds | Saved/s | Sync p50; p99 | Hosts' p99: half, 90% |
|---|--:|--:|--:|---|---|
| The probe | 70 | 60 | 1,477,000 | 8.8 ms; 3.6 s | |
| The preset | 70 | 20 | 1,275,000 | 13 ms; 17 s | 0.16 s, 12 s |
| Changed, with a primary's power lost for 10 s, and later both of a pair's for 5 s | 70 | 300 | 1,492,000 | 13 ms; 18 s | 0.60 s, 16 s |
| Changed, with the Go client and the three failures | 70 | 100 | 1,458,000 | 10 ms; 10 s | 0.29 s, 1.1 s |
| The probe, without the slowest pairs and three host machines | 63 | 100 | 1,434,000 | 8.9 ms; 7.7 s | |
| Changed, on those, with a primary's power lost for 10 s | 63 | 300 | 1,493,000 | 13 ms; 12 s | 0.49 s, 7.5 s |

The probe lacks the load machines that had not ended 15-50 s after its period: one of 74, and then three of 71. That lowers its rate, and probably its p99.

- **One slow pair in 70 suffices for the p99.** On the worst, the probe had saved only 14,000/s in its closed loop. In the long run it flushed in 213 ms, the next in 44 ms, and the median one in 6.5 ms. It had over 1% of the syncs.
  The probe's p99 was 29 ms on its best pair, 84 ms on the median one, and over 1 s on nine.
- **Power losses.** The secondary was the primary about 1 s after the fault was ordered, and the replica was in sync 7 s after its start. The pair that lost both replicas served again 1 s after its start. `fencefs check` passed afterwards.
- **The three failures.** The 876 takeovers took 3.4 s at the median and 4.3 s at most, against a target of 3 s. The 408 handoffs took 222 ms, and 336 ms at p99, against 100 ms. Neither was traced.
  Uninvolved hosts had a p99 of 3.5 s. No unit's queue was stalled during the pause, and `bench` can fail only its own hosts, so this run has no agents.
- **Leaving the slow pairs out did not help,** because others became slow. The worst three then flushed in 45-111 ms, against a median of 5.6. Their primaries lost at most 7% to the hypervisor, but retransmitted 87-236 segments a second, against 2.

So the changed workload holds 99.5% of 1.5 M for five minutes, with 1.4-1.5 times the probe's median. Its p99 was 5.0 and 1.6 times that of a shorter probe. That does not meet the target of three times the p99: both are backlogs, which differ from minute to minute.
What stands in the way:

1. **The links and the hypervisor.** With 70 pairs, some are always below their share, and the probe does not stay under 20 ms on any. The question needs machines of their own and a real network.
2. **The preset's queue depth,** at 96 writes per flush for an image. No change of the product makes a flush on these links much shorter than 4.8 ms.
3. **An image stays on its slow pair.** Only moving or spreading it would beat the probe. [Moves by load](decisions/load-balancing.md) gained nothing on such machines.
