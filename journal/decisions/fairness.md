# Fairness without limits

**Problem.** On 0.3.0, a sequential writer cut a neighbor from 563 to 25 synced writes/s. The goal: a sequential writer or a request of 32 MiB at most doubles a neighbor's sync p99,
on the same host or only on the same unit, without slowing the main job or a lone writer.

## Where the neighbor waits

An early form of `tools/measure-fairness.sh` ran one ring pair on an idle 32-core AMD EPYC VM, with both replicas on one ext4 virtual disk, for 1 s a case, once. A temporary patch exported the primary's
flush times, which are means over all flushes. The neighbor alone had a p50 of 0.54 ms and a p99 of 0.83 ms; on tmpfs 0.23 and 0.47.

| Without pacing, ms | Neighbor's p50 | p99 | p99 on tmpfs | Flush in the unit | Its own commit | Its wait for the secondary |
|---|--:|--:|--:|--:|--:|--:|
| 1 MiB writes at depth 16, same host | 3.0 | 10.4 | 7.9 | 2.1 | 1.1 | 2.0 |
| Other host | 2.1 | 6.1 | 2.8 | 2.2 | 1.3 | 2.1 |
| 32 MiB writes, same host | 0.8 | 16.4 | 15.5 | 1.8 | 1.4 | 1.6 |
| Other host | 1.2 | 6.1 | 3.9 | 1.7 | 1.1 | 1.6 |
| 32 MiB reads, same host | 0.8 | 17.7 | 15.8 | 0.9 | 3.3 | 0.7 |
| Other host | 0.8 | 13.0 | 2.9 | 1.3 | 2.3 | 1.1 |

- On the same host, most of the tail is the shared iSCSI session. It remains on tmpfs, and 16 ms is what 16 MiB of retained writes take at 1 GB/s.
- From another host, the whole median is the flush: the mirror stream and the secondary's commit of the writer's bytes, which precede the neighbor's in one log.
- Another host's reads delay the commit in the disk's queue, and far less on tmpfs.

So there are four queues with one cause: the other image's bytes in flight.

## Options

| Option | Result |
|---|---|
| Round robin among files in the session | Not built. It leaves the socket, the log and the mirror stream as full as before |
| A flush that covers only its own writes | Not built. It needs several logs and streams, and changes what recovery and fencing rely on |
| The unit stops reading a bulk session | Not built. That session's other images would wait longer, so the host needs a second mechanism |
| The writer's requests wait before the retention log | Not built. Writes would complete later, and the guest's reads would wait behind them |
| Detect neighbors from the flush counter in the receipts | Not built. The archive's flushes follow a lone writer's allocations, and two writers would pace each other |
| **A window in the client, between the file and its session, while there is a neighbor** | Chosen. The unit only relays one bit. No command of a file passes another on which it depends |

| Variants, one run each: p99 in ms / the other image's MiB/s | Alone | 1 MiB writes, same host | Other host | 32 MiB writes, same host | 32 MiB reads, same host |
|---|--:|---|---|---|---|
| No pacing | 0.83 | 10.4 / 846 | 6.1 / 846 | 16.4 / 721 | 17.7 / 1,012 |
| A window of 256 KiB | 0.84 | 2.4 / 214 | 2.2 / 244 | 2.8 / 215 | 1.9 / 320 |
| And the log's own flush after each 256 KiB, so that the agent copies less at a time | 1.07 | 2.2 / 191 | 2.3 / 215 | 2.4 / 224 | 1.6 / 352 |
| That with 512 KiB | 0.89 | 2.6 / 267 | 2.4 / 294 | 3.2 / 288 | 1.8 / 425 |
| That with 256 KiB, and destaging in requests of 128 KiB | 0.93 | 2.3 / 184 | 2.1 / 225 | 2.3 / 229 | 2.1 / 313 |

Neither the more frequent flush nor the smaller destaging gained more than the noise, so both were dropped. A window of 256 KiB missed the goal, so it became 128 KiB.

## The result

[The manual](../../docs/fairness.md#figures) has three alternating runs from a second VM of that kind. The p99 beside a large transfer fell from 6-20 ms to 1.4-2.6, against 0.9 alone.
**Reads meet the goal. Writes are at its edge:** the medians of the five cases are 2.0-2.3 times, and the worst run 2.8. The price is high: beside a neighbor, a writer keeps a seventh to a fifth of its rate.

- The main job is unchanged: 328, 323 and 332 thousand writes/s against 320, 329 and 334, with the same CPU per request. That is `curlew-unit` on tmpfs for 3 s, as a closed loop of 8 hosts and 64 images, over vhost-user on a ring pair.
- A lone writer had 794, 820 and 855 MiB/s against 915, 848 and 932, each for 2.2 s. On the first VM, with 256 KiB, it had 805-871 against 803. It sends the same commands as before: for 512 MiB, 128 flushes and 2,048 writes, and 5 more writes for the probe. So noise is the likely cause, but that is not shown.
- What remains is one round: a flush of 128 KiB takes about 1 ms through both replicas, and a sync that arrives behind it waits for that too. A smaller window would leave a writer under 100 MiB/s.
- On tmpfs, a window of 256 KiB gave 3.1-6.1 times the p99 of 0.45 ms. The final one was not measured there, nor over vhost-user, with several paced images, or with a writer that fills the log.

## Wrong guesses and mistakes

- **A fixed window.** With flushes of 200 ms, 16 MiB would take 25 s, and a recall would end in a fence. So the window follows the round's duration.
- **Rounding that window up.** A run with 128 KiB gave the figures of 256 KiB: a round of 1.1 ms earned two commands, which then took 1.1 ms again. It is rounded down now.
- **The unit can classify flushes by their bytes.** With a window of 128 KiB, a paced writer's own flushes are small, and two writers would have paced each other for ever. The client now marks them.
- **Every command of a file passes through its links.** The read for a partly written sector went straight to the session, passed the paced writes and kept old data. The client's model test found it before the change was merged;
  `TestPartialSectorWriteFollowsPacedWrites` fails without the fix.

## A test of the pacer

A model tester who had not written it found no lost or reordered write.

| Experiment | Result |
|---|---|
| Counting paced rounds in the existing tests | `TestModel` had 10,347, of which 23 failed with commands waiting. Only 7 of `TestSeeds`' 24 seeds had any, and 1 such a failure |
| `TestPacedSeeds`, added for that reason | 200 seeds passed. 198 had paced rounds, and 70 such a failure |
| A temporary pacer that always has a neighbor, paces from 2 KiB, and waits after each round | 200 seeds of `TestSeeds` passed with a wait of 40 ms, and the client's tests with 1 ms, except the one that counts allocations |
| `random-faults` with requests from 512 bytes to 2 MiB on mirrored units, 45 s each over NBD, vhost-user and the client | No violation in 7.7 million sectors |
| Agents of both releases on a pair of 0.3.0 and then on an upgraded one, with verified small syncs and 2 MiB writes | No error |
| Third-party targets | Their links bypass the pacer and set no group number. The tests with LIO passed. tgt is refused as a unit, so no client reaches it |
| A recall behind paced commands | No false fence, by the code: `recall_timeout` bounds silence, and heartbeats do not pass through the pacer |

**One defect.** Beyond 128 unacknowledged records, the log assumed that a read overlaps one. That was cheap without pacing, but now a read of another block waited 75 ms behind 8 MiB of 16 KiB writes, against 0.9 ms.
The log now scans all records, at most 4,096, while commands wait in a pacer. A read behind a write that waits for space in the log still took 153 ms, against 6 without a neighbor. All these times are on the virtual clock.

## A test of limits and usage

A model tester who had not written them ran 12 requests of 16 KiB at a time through real agents, over NBD and vhost-user, on a VM with a load average of 250.

| Case | Result on both interfaces |
|---|---|
| A limit on requests and one on bytes together, changed live so that each is the stricter in turn; a limit on writes within a total | Within 0.8% in the first second after the command, and 0.4% in the next three. No request completed twice |
| A flush behind throttled requests | 11 and 17 ms |
| One request of 32 MiB at 8 MiB/s, over NBD | It completed in 0.4 s, and the later ones waited for its 4 s |
| After SIGTERM to the agent; on another host; with every server down | Within 2% from the first second |
| A change just after the leader's death | Within 1% after a second. That second had 114 and 101 requests for a limit of 100, down from 150 |
| `usage` after closes, a move to another host, and the death of every server | Exact |
| `usage` after SIGTERM to the agent under load | 6 and 12 requests too many: those that the guest sent again |

By the code, a vhost-user disk takes no request from its rings while 64 MiB of reads, or of writes from huge pages, wait for their limit. That was not run.

## A measured window

**Problem.** One round of 128 KiB at a time gave a transfer 75-250 MiB/s, whatever the unit had left, and a busy unit always has a neighbor. A round is mostly waiting: for the network, wake-ups and the disk's flush.

A temporary Go program drove one ring pair over NBD, on a VM of 32 AMD EPYC cores that ran nothing else, with both replicas on one ext4 virtual disk. The large transfers were 16 requests of 1 MiB in flight, for 0.7 s, and their data was not checked.
*Closed* is one neighbor that syncs each write, *sparse* one with 250 syncs/s at random times, and *busy* 24 images on four hosts with 30,000 writes/s and a sync after 8. Alone, their p99 was 1.3, 1.5 and 2.9 ms.

| Fixed rounds in flight. Medians of three: p99 in ms / MiB/s | Closed; writes, other host | Sparse; writes, same host | Busy; writes | Sparse; reads, same host | Busy; reads |
|---|---|---|---|---|---|
| 1 of 128 KiB | 2.0 / 94 | 2.3 / 105 | 3.0 / 70 | 1.8 / 197 | 2.6 / 150 |
| 2 of 128 KiB | 2.2 / 163 | 2.9 / 178 | 3.1 / 131 | 1.9 / 356 | 2.7 / 279 |
| 4 of 128 KiB | 3.6 / 290 | 2.9 / 313 | 3.1 / 275 | 2.1 / 543 | 3.0 / 432 |
| 2 of 256 KiB | 2.5 / 286 | 3.2 / 302 | 2.9 / 268 | 2.0 / 529 | 2.5 / 429 |
| 8 of 128 KiB | 3.2 / 488 | 4.1 / 497 | 3.8 / 434 | 2.4 / 842 | 3.0 / 709 |
| No pacing | 5.8 / 799 | 6.3 / 835 | 7.5 / 770 | 12.7 / 1,361 | 6.9 / 1,312 |

So overlapping rounds are free on a busy unit up to about 512 KiB, and never quite free on an idle one. The right size depends on the round trip and the load.

| Option | Result |
|---|---|
| A larger fixed window | It is right for one machine, and too small for a network with a longer round trip |
| Pace only for a short time after each sync | Not built. A sparse neighbor's every sync would meet an unpaced transfer, and a busy unit would gain nothing |
| The unit signals congestion | Not built. It has a sample only when a neighbor syncs, and the host's own latencies show the same queues |
| **Size the window so that 128 KiB are queued, by Little's law, as TCP Vegas does** | Chosen. The base is an average of single transfers, not the minimum, which a busy unit's noise would set |
| The same with 192 KiB | 257-334 MiB/s of writes instead of 213-266, with no clear change of the p99. One of its three runs was disturbed, so the smaller one stayed |

| Three alternating runs: p99 in ms / MiB/s | One round of 128 KiB | The measured window |
|---|---|---|
| Closed; writes, same host | 2.6; 2.3; 2.2 / 95; 98; 101 | 3.2; 3.7; 2.5 / 215; 231; 248 |
| Closed; writes, other host | 2.9; 1.8; 2.0 / 91; 101; 104 | 2.4; 2.4; 2.2 / 223; 230; 266 |
| Sparse; writes, same host | 3.0; 4.9; 2.2 / 93; 106; 111 | 2.8; 3.2; 3.0 / 228; 251; 245 |
| Busy; writes | 3.3; 17; 2.8 / 97; 120; 90 | 3.2; 3.1; 3.4 / 254; 213; 220 |
| Closed; reads, same host | 2.3; 9.6; 1.5 / 149; 112; 202 | 2.4; 2.2; 2.0 / 481; 445; 490 |
| Busy; reads | 3.2; 20; 3.2 / 128; 114; 148 | 3.3; 3.8; 3.3 / 465; 414; 410 |

The hypervisor disturbed the old build's second run. **Writes are 2.3 times as fast and reads 3.2 times. A busy unit's p99 is about the same, and a lone neighbor's is up to 0.9 ms longer.**
On the virtual clock, behind one queue of 200-2,000 MiB/s and a round trip of 1 ms, writes get 65-79% of the bandwidth and reads 84-93% (`TestWindowUsesTheFreeBandwidthAndKeepsTheQueueShort`). At 5 ms it is 41-71% and 55-88%.

- **A wrong guess:** two rounds of half a window each. They queue as bursts, so writes got 23% of 800 MiB/s at 5 ms. Rounds of at most 256 KiB get 55%.
- **The goal, all the free bandwidth at the same p99, is missed.** The first table shows that no window has both: a flush covers every byte before it in the one log, and a commit takes longer with its bytes. That needs a second log and mirror stream for large writes.
- Not measured: several paced images, vhost-user, and the main job beside a transfer.
