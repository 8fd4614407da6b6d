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

The four changes were not measured one by one, and the two runs with them also had the withheld change [below](#the-commits-of-a-handoff).

- Above 256 NFS requests in progress, 32 of them start or repeat for each pass of the scheduler (`yield.Pacer`). No test in CI is known to reach that threshold.
- While a server is silent, the other follower's responses no longer wake every reply.
- A unit without a session in this term is not suspended while other units are still getting their first.
- `bench` gives hundreds of units one processor each and a nice value of 10. Each had the scheduler share of a server. **That changes the benchmark.**

We had blamed the scheduler alone, and missed the lock. We then expected the lock alone to end the elections, and were wrong too.

## What stands in the way

At 200,000 writes/s the leader gets about 3 cores of the shared machine, and needs 3.6 at 50,000. It then falls behind without any failover, and a gap of 800 ms elects another.
In that profile `waitForEveryMember` takes 14%, because the zeroing of each unit copies all unit records at every step of the archive. The hosts' TLS handshakes take 13%.
A goroutine that only a timer wakes stayed nearly punctual beside 20,000 runnable ones, so one could repeat the last heartbeat for a late `Core`. That is not built, and would not remove the backlog.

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
The leader now finds the layout without a proposal, proposes the start behind the return, and wakes nobody. Three rounds remain.

**Withheld, because it changes formats after their freeze:** `ReturnLayout` and `FinishWrite` carry the counters, and the client sends its receipts in a `LAYOUTSTATS` of the return's compound, which keeps `lrf_body` empty.
A leader of 0.3.0 answers `NFS4ERR_NOTSUPP`, and the client then repeats the return alone. It passed `client`, `test/cluster` and `test/upgrade`. Its own gain, one round of a handoff, was not timed.

| One run each | Handoff p50; p99, ms | Takeover p99, s |
|---|---|---|
| Five rounds, with the trace on | 679; 730 | 2.35 |
| Two rounds, with the withheld change and the pacing | 440; 646 | 2.68 |

So the target of 100 ms is still missed, and what is on main was not timed by itself. The remaining cause is the length of a round, during the simultaneous takeover of 400 images on a machine with busy cores.

The regression against 0.3.0 has other causes than we thought. First writes and discards return no layout, and the servers take under 1 µs of each. An image's overwrite through the server has no `FinishWrite`
to share, so its commit is the price of [the wait for the writers](wait-for-writers.md). Dropping the Raft round before that write would pay for it, but a deposed leader could then write for a host whose revocation had been confirmed.

## One slow unit stalled all others

A unit runs a write on the goroutine that reads its session, so a slow disk also silences the pings. The next login waits for that write, and timed out too. The leader's probe needs no disk, so the host
concluded that only its own path had failed, and retired its key. That fence then waited for the same disk. In `test/cluster`, a disk of 1.5-7 s per access stalled images of other units for 2.2-9.7 s.

A guess at the unit's state in the leader had already been tried, and missed this. Now the host records a fact: a portal that has accepted its credentials is reachable. The stall is gone in all 12 cases.
The first version counted only timeouts as slowness, and one seed still failed, because the unit can also close such a login.

On separate machines, congestion alone made 82 agents retire their keys. A ping now does not time out while data from before it is still being acknowledged. That is tested only on one machine.

