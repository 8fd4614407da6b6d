# Ten times the customer

## The problem

`curlew-times-ten` has 2,200 hosts, 256 units and 40,000 images. Release 0.3.0 could not start it: every host logged in at every unit, which is 563,200 sessions, and `bench` gave up a quarter of the way through.
On two cores, a failover with 2,200 hosts and 2 units took 19.8 s, and a fence with 256 units 0.9 s.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When a host logs in | At all units up to 64, and on demand beyond; always on demand | Always. A threshold would leave the rare path without the fault tests |
| How a handoff avoids the login | The first write logs in; the open does | The open, in parallel with its attachment. It needs the file's units before any layout, hence `LIST_FILE_UNITS`. Each layout also starts the logins at its units, so that its extents work while no server answers |
| How a unit tells a key that it has never seen from a dead one | A watermark that covers only dead keys; a list of the dormant ones | The list. One old host would hold such a watermark down for ever. A preempt removes a key from the list, so retirement stays final and the order of messages does not matter |
| What the leader remembers | The admitted keys of each unit; nothing | Nothing. Each `GET_UNITS` and `GETDEVICEINFO` admits the key again, in batches. So a unit may forget a key when its host unregisters |
| What a reconciliation sends | A digest; no logins; the logins that the unit already has | The last, after one more request. Without them, a host that cannot reach the servers could not follow a promotion |
| Idle sessions | Keep them; log out | Log out. At 3,000 migrations an hour, every host would meet every unit within weeks |
| Which units a fence preempts | Those that have admitted the key; all | All. An admission can be in flight, and the leader keeps no record of them |
| Receipts in heartbeats | Drop those of idle units; keep all | Keep all, so the [wait for the writers](wait-for-writers.md) is unchanged. They can grow to 256 per heartbeat, which is not measured |
| Who is woken by a change | Every loop; those of the units whose records changed | The second, derived from the table's observer, so no command needs an annotation. Every loop still polls |
| When a unit leaves service | 1.2 s after any unanswered preempt; only if no replica serves | The second. A busy disk can take seconds for the flush of a preempt, and the fence would then often skip a unit that hosts still use |
| Witnesses while a server is down | A fixed subset of 15 units; a majority of all, in shared rounds | The majority. A subset that slides with a removal need not intersect itself, nor the half that a leader of 0.3.0 compares |

Dormant keys begin with cluster version 7, because a secondary of 0.3.0 would drop the list and so retire them. Until then a reconciliation grants every key, as before.

A host that logs in after its fence is stopped twice: the unit has retired the key, and the leader does not confirm it. The operation `late-login` of `test/cluster` passes with either protection removed, and fails without both.

## What broke, in order

Runs marked *shared* were on a machine with a load of 70-160, one each, so only their counts and profiles mean much.

| Run | Symptom | Cause | Change |
|---|---|---|---|
| Shared; 100 hosts, 256 units | With a server down, the leader used 4 cores, and first writes took seconds | Each reply needs the marks of 129 units, and copied the list of units three times for every swap that ended: 44% of the profile | Replies share a round. That function left the profile |
| Quiet; the full shape | 15 terms and 74,000 connections in two minutes, and no result | 44 host processes with 32 spinning processors each starved, and each host then made three TLS handshakes. The handshakes queued before Raft's goroutines | The server runs half as many handshakes at once as it has processors. `bench` gives a shared process twice its share of the cores, which changes the benchmark |
| Shared; 2,200 hosts, 256 units | Still 11 terms | A busy leader got a new connection from every host whose heartbeat was late. `recover` walked all files for each waiting unit | A host does not redial a leader whose kernel acknowledges, for 5 s. One walk |
| Quiet; the full shape at 200,000 and at 50,000 writes/s | Term 28, and 11 leaders; no result | Thousands of blocked allocations ran again at every change of any unit: 35% of the profile | A request that waits for a unit watches only that unit |
| Shared; 2,200 hosts, 256 units, 4,400 images, 30,000 allocations a minute | One election, one new connection per host, no violation. First writes waited 7.4 s, against 52 s in the earlier run of this shape | A quarter of the profile is the hosts' TLS handshakes, and a seventh those with the units | |

The changes were not measured one by one, and the last one did not end the repeated elections: three runs of da519fd6 at the full shape, on a quiet machine, had 8, 11 and 14, and were cut off after 215 s. I expected the handshakes alone to cause the repeated elections, and was wrong.

## Why the elections repeated

Temporary counters recorded, four times a second, the longest `Core.Advance`, the longest gap between two of them, and the runnable goroutines. Each row is one run. Quiet runs had 32 EPYC vCPUs, of which the hypervisor took 3-5%.

| Run | Observation | Change |
|---|---|---|
| Shared; half of the hosts and units on 8 cores | A needless election after an `Advance` of 963 ms, while no gap exceeded 250 ms. Raft's goroutine waited for the store's write lock: behind each queued `Clone`, and each of those until every admitted reader had been scheduled | `Apply` never waits for a query. If one is running, it continues on a copy-on-write clone |
| The same profile | Each reply that waited for the archive copied all unit records (5%). The first selection of each unit woke every loop of all units | Both removed |
| Quiet; the full shape at 200,000 writes/s, with those | The first new leader lasted 39 s, but had 10,000-24,000 runnable goroutines, gaps of 1.4 s, and only 2.4-4 cores. It suspended units that it had not had time to ask, 557 times. The probe's fences had not ended before the kill either | The four below |
| Quiet; 200,000 writes/s, with all | Up to 11,700 runnable. The first new leader lasted 15 s, and **the elections still repeat** | |
| Quiet; 50,000 writes/s, with all | **One election**, where there had been 8 or more. No unit was suspended, the longest gap was 100 ms, and the probe's first writes waited at most 4.7 s. The run had read its data back when our timeout of 195 s ended it, before the check of its history | |

The four changes were not measured one by one, and the two runs with them also had the change of the receipts [below](#the-commits-of-a-handoff).

- Above 256 NFS requests in progress, 32 of them start or repeat for each pass of the scheduler (`yield.Pacer`). No test in CI is known to reach that threshold.
- While a server is silent, the other follower's responses no longer wake every reply.
- A unit without a session in this term is not suspended while other units are still getting their first.
- `bench` gives hundreds of units one processor each and a nice value of 10. Each had the scheduler share of a server. **That changes the benchmark.**

We had blamed the scheduler alone, and missed the lock. We then expected the lock alone to end the elections, and were wrong too.

## What ended the elections

The length of the scheduler's queues was only half of the cause. A timer's goroutine goes to the front of a local queue, and the network's to the end of the global one, from which a busy processor takes one goroutine in 61.
So ticks stayed punctual while messages waited ([bug](../bugs/replication/overloaded-leader-is-replaced.md)). We found that by reading, and `TestTickWaitsForRunnableGoroutines` shows it: 12 ticks passed in 1.4 passes over the queue, and now take 11.
We did not record which timeout ended each term. With 400 hosts, 256 units and 3,000 writes/s on a machine with a load of 200, the earlier code had three elections in 20 s without any kill.

| Option | Verdict |
|---|---|
| Longer timeouts, or timeouts that grow after a needless election | They slow the failover after a real pause too. Not built |
| Ticks pass through the global queue, and a timer repeats the last heartbeat | Chosen. Neither changes a message or a timeout of a server that is not overloaded |
| Hosts keep a connection to each follower | It would save the 4,400 TLS handshakes of a failover, about 2 ms of a server's CPU time each on the shared machine. A stale one would delay the search for a leader. Not built |

With those two changes a new leader was still slow. Even a heartbeat, which needs no Raft round, took 299 ms inside its handler, so it waited for locks. Three were found by reading, and were changed together with the polling:

- The set of links took its write lock after every change, and the clock of the leases every 50 ms. Such a writer waits until each earlier reader has been scheduled, and blocks all later ones.
- `Apply` published its copy of the state before it changed it, so queries still waited for it.
- 7,000 waiting replies each polled five times a second, on timers. Their interval now grows with their number, and a follower's response no longer wakes those that wait only for units.

Each column is one run of the full shape at 200,000 writes/s, with a trace of every call, on a VM of 32 cores that ran nothing else. The figures are from 5 to 8 or 9 s after the kill. The first lost 10% of its CPU time, and the second 4%.

| | Ticks and heartbeats | And the locks and polling |
|---|---|---|
| Grants per second; the load is 1,667 | 1,667 | 2,650 |
| A grant's commit, p50 | 1.3 s | 0.8 s |
| The confirmation of a reply, p50 | 9.8 s | 3.4 s |
| A host's heartbeat, p50 | 299 ms | Under 1 ms |
| Hosts still connecting, per second | 310 | Too few to be listed |

Two scans of all units are gone too: one at each step of the archive for each zeroing (14% of an earlier profile), and one for each unit in `status` and the metrics (6-19% of a leader that was scraped every second).

## What stands in the way

The unchanged preset then passed its checks with one election, at 201,157 writes/s and 97,740 allocations a minute. The target of 3 s is missed. The second column changes the benchmark: it has 10,000 images, hosts and units at a nice value of 19, no dying host, and no check of its data.

| One run each; seconds after the kill | The preset | With cores to spare |
|---|---|---|
| The election | 0.3 | 0.3 |
| The last unit has a fence session; a data session | 2.0; 3.0 | 1.4; 2.0 |
| The first whole second with at least the usual number of replies | From 4 to 5 | From 2 to 3 |
| Idle cores | 3-6 | 6-10 |
| The leader's threads run; wait for a core, in cores | 2.5-3.4; 2.1-4.0 | 3.4-4.3; 2.2-3.2 |
| While the server is down, a grant's commit at p50; a confirmation at p90 | 0.2-0.5 s; 1.8-2.8 s | From 5 s on, 30 ms; 0.2 s |

The leader needs 2.75 cores for this load before any failure, and gets about 3. So the backlog of a failover does not drain: 3,000-5,000 goroutines were runnable 30 s later, and the takeover of 400 images took 5.0 s.
Its profile is flat: socket writes 14%, layout grants 10%, socket reads 8%, Raft and the state machine 8%, status polls 5%. In a failover the hosts' handshakes take 13%, reconciliations 8% and the units' handshakes 7%.
It has not been run with a machine for each server. Not built:

1. While a server is down, a first write waits for about eight rounds of swaps with 129 units, by our reading: the archive's writer confirms its commands and then its session. A swap first waits for a commit whenever its unit's mark window ends, every 5 s at this rate.
2. `Apply` still blocks queries when it changes the state in place. That is now the largest wait for a lock: 600 s in 5 s, summed over requests.
3. The survey of marks makes a TLS connection to each unit, and the first status poll another.

An idle leader used 0.94 cores on the shared machine with 4,400 images: about a third each for heartbeats, for status polls and loops, and for the scheduler and the rest. The loops of a unit now tick together, whose gain is not measured.

## The main job

`curlew-handoffs` with `rate_ops_per_s=500000 working_set_mib=0.5 duration_s=6 warmup_s=2`, Go client, tmpfs, 32 quiet cores, alternating. The second column includes all other changes of those hours.

| | d11f8d10 | After |
|---|---|---|
| Sync p99, ms | 3.60; 2.03; 1.98 | 3.31; 2.26; 2.26 |
| Handoff p50, ms | 7.0; 4.7; 4.5 | 6.1; 4.9; 4.6 |
| The longest of 100 handoffs, ms | 18; 12; 12 | 11; 12; 9 |
| CPU time of hosts and units per request, µs | 33.3; 30.8; 30.4 | 33.3; 31.9; 31.5 |

`host-death-in-storm` at 200,000 writes/s, one run each: a handoff p99 of 516 ms over vhost-user with mirrors, and 116 ms with the Go client and without. Both make the same Raft commits, so the extra one for
a return's receipts cannot be most of the 516 ms. It was left as it is.

## The commits of a handoff

A trace of every call and proposal in `host-death-in-storm` (vhost-user, mirrors, 200,000 writes/s, quiet) showed five Raft rounds in series, of 70-110 ms each at the median: a `StartDestination` that fails only to find the source's layout,
the receipts, the return, `StartDestination` again, and the grant. Each success also woke every waiting start, so 400 handoffs proposed 1,916 starts.
The leader now finds the layout without a proposal, proposes the start behind the return, and wakes nobody. Three commits remained.

From cluster version 8, `ReturnLayout` carries the counters, and the client sends its receipts in a `LAYOUTSTATS` of the return's compound, which keeps `lrf_body` empty.
An earlier leader answers `NFS4ERR_NOTSUPP`, and the client then makes both calls as before. That change was first withheld, because it came after a freeze of the formats.

| One run each | Handoff p50; p99, ms | Takeover p99, s |
|---|---|---|
| Five rounds, with the trace on | 679; 730 | 2.35 |
| Two commits, with that change and the pacing | 440; 646 | 2.68 |

A later trace of 400 handoffs counted these steps in series. Neither the users of an image nor the witnesses of epochs add one, and no handoff waits for a write of the archive.

| Step | Raft | c0c43413, p50 in ms | Now, two runs |
|---|---|---|---|
| The leader asks the source whether its guest runs | | 24 | 3; 2 |
| It recalls the layout, and the source records its receipts | A commit | 78 | No round |
| The return, and the destination's start | One round for both | 91 | 49; 61 |
| The destination's take | A commit | 129 | 50; 51 |
| Its first `LAYOUTGET` | A read | 64 | 31; 30 |
| The handoff, p50; p99 | | 612; 721 | 224; 319 and 252; 373 |

The first two runs lost a quarter of their CPU time to the hypervisor, and the third 2%. Only in the first did the 400 takeovers begin at the same time as the handoffs, so the change saves one round of four, and not half of the time.
The takeovers' p99 was 2.4, 3.8 and 2.1 s. The second run had a CPU profile on.

So the target of 100 ms is still missed. A round takes 50 ms although the log is on tmpfs and a batch is applied in 1 ms: each of the 400 handoffs exchanges nine calls with a leader that shares its cores, and a fifth of its profile is socket writes.
One call for the start, the take and the first extents would leave one round. It would move the start into the client's steps, and is not built.

The regression against 0.3.0 has other causes than we thought. First writes and discards return no layout, and the servers take under 1 µs of each. An image's overwrite through the server has no `FinishWrite`
to share, so its commit is the price of [the wait for the writers](wait-for-writers.md). Dropping the Raft round before that write would pay for it, but a deposed leader could then write for a host whose revocation had been confirmed.

## One slow unit stalled all others

A unit runs a write on the goroutine that reads its session, so a slow disk also silences the pings. The next login waits for that write, and timed out too. The leader's probe needs no disk, so the host
concluded that only its own path had failed, and retired its key. That fence then waited for the same disk. In `test/cluster`, a disk of 1.5-7 s per access stalled images of other units for 2.2-9.7 s.

A guess at the unit's state in the leader had already been tried, and missed this. Now the host records a fact: a portal that has accepted its credentials is reachable. The stall is gone in all 12 cases.
The first version counted only timeouts as slowness, and one seed still failed, because the unit can also close such a login.

On separate machines, congestion alone made 82 agents retire their keys. A ping now does not time out while data from before it is still being acknowledged. That is tested only on one machine.

