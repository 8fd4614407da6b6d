# The promise checker

## Problem

Check every read of a run at 1.5 to 3 million writes a second, on 220 processes of which some are killed with SIGKILL, possibly on
several machines, for well under a microsecond per write. The checks had to come from the promises, not from the implementation:
they were written before the client and the server existed.

## Options

Only the last was built; the sizes of the others are arithmetic.

| Design | Why not |
|---|---|
| Log every request and search for a linearization | 3 M writes/s at 16 bytes is 2.9 GB a minute, before any search. And an unsynced write may appear and vanish again, which is not linearizable and not wrong |
| One table per image, handed to the next owner at each move | The old owner is paused, dead or cut off at exactly the moves that matter. A host cut off from the servers even goes on saving writes until it is fenced, so its table is final only afterwards |
| **One table per attachment, merged after the run** | Chosen. Nothing is transferred at a move, no clocks are compared, and the read-back is just one more attachment |

A sector names its own write, so the last issued, acknowledged, saved and zeroing write of each granule is enough: 32 bytes. The
tables live in a memfd of the supervising process. That makes them survive SIGKILL, and it lets the supervisor mark a *paused*
process as superseded by reading its last write number, which gives "issued after the takeover" without a clock.

Clients alone cannot see a queued write that lands after its preempt but before the new owner's write. The units' landing record
can. It keeps the first bytes of each write, so the checker ties keys to attachments without asking the servers for extent maps.

## Can it fail?

Random workloads hit the interleaving of a removed protection only by luck: without `fence-before-reissue`, the preempt would
normally still win the race against the new owner's write. So `TestProtections` scripts each interleaving, with a proxy that delays
only the servers' iSCSI traffic. All eight mutations are caught, six by the clients' history and two (`abort-on-preempt`,
`fence-before-reissue`) by the landing record.

## What it found

| Finding | How |
|---|---|
| **Saved writes were lost on a mirrored unit.** A primary came back on an old disk during a leader change, evicted its in-sync secondary and served old data. The compared flush counters also rose by themselves, so the old disk did not look old | `--random-faults 0.7 --unit-replicas 2 --interface nbd`, seed 7506: 3,906 stale sectors. Seed 7510 also lost writes on that build; seed 5510 failed too, but its output was deleted unread. The scripted rollback tests had passed |
| **One old disk quarantined a healthy pair.** A partitioned leader took the primary's portal for silent and proposed promoting the secondary on a cached status, just as that secondary was rolled back. The proposal committed in its next term. Guests got errors, not wrong data | The first one-hour run with `--unit-replicas 2 --interface nbd`, seed 5505, after 10 minutes. Eight scripted attempts did not reproduce it, so the fix has only a unit test |
| A fence of a key that was not registered retried forever | `TestNextLeaderFinishesFence`, `TestWholeClusterLosesPower` |
| After a short stall of the leader, two healthy hosts answered no further recall and were fenced | `host-death-in-storm` on an overloaded machine |
| An image stayed in use after its agent was killed around an orderly close | `--interface nbd`, seed 7511 |
| With a silent primary portal, hosts resumed 1.9 s after the promotion | One event at a time, below |
| A primary that only the hosts could not reach paused them for 5.6 s, the time of four failed logins. They now fall back after one, if the server promptly confirms that it reaches the same portal: 2.1-2.2 s in three runs | A real partition on separate machines. The injector's event cuts the servers' iSCSI too, and so causes a promotion instead |
| Resynchronizing 70 MB took 24-29 s under load; the secondary read each chunk to compare in its one stream. After it did that concurrently, one such resynchronization, on a less loaded pair, took 1.0 s | The same runs, on 2-core machines |

## Where the checker was wrong

Each false alarm was traced to its cause before a check changed.

- A deposed host may read zeros that its successor wrote over data that it had inherited. The checker called that a lost write. It
  now excuses zeros only for a reader that was already deposed; before, it had also excused an *owner's* zeros over its own write
  by any later zeroing, so the fix made it stricter as well.
- A paused primary wakes after its mirror was promoted, and runs the commands left in its sockets, in any order. Those are not
  writes to the logical unit. The first correction switched the order rule off for every mirror replica, which was too much: see below.
- A secondary did not record preempts. They are now looked up per logical unit.
- The runner superseded an attachment whose process had died before `Open` returned, and so wrote over the first record of the
  journal. It showed as 10^19 unexpected errors.
- The injector wiped a primary 24 ms before a new leader logged that the secondary had fallen out of sync: two failures of one
  pair, correctly quarantined. A wipe now waits until neither the pair nor a server has had a fault for 3 s.
- The first one-hour run through the client ended without a verdict: after 2,585 faults, the read-back and the leak check, the
  runner gave up collecting the journals at its fixed 90 s timeout. That timeout now grows with the duration.

## A second review

A model that had written neither the product nor the checker compared both with the documents again.

| Gap | Change |
|---|---|
| No order rule on mirrored units | Replicas record promotions and resynchronizations. The rule applies to a pair's merged record, so it also sees an old write on one replica after a new one on the other. It excuses only a write after the mirror's promotion that a resynchronization follows: 0 to 14 in a five-minute run |
| A secondary's data was read only if it was promoted | Both replicas' digests must agree at the end |
| The guarantees say that a sector, once read by the new owner, does not revert. The checker allowed it, and one of its tests expected that | The first observation now fixes the sector's content |
| Every reader of an image was its owner or a deposed one | `TestOtherHostsReadSavedWritesOfAnImage` |
| Relocation never met a takeover, a deletion or a promotion | The event `relocate_images`. A copy carries an older attachment's identity, so the order rule skips the leader's writes to that image while it runs |
| No test moved a clock, slowed a disk or filled one under load | Runs on separate machines do |

None of the stricter checks found a violation. Wrong guesses: the keys left after a run were no leak in the product, only hosts
that the runner killed instead of closing. And 65 s with almost no saved write in a one-hour run was no hang: the injector's
queued server faults had followed each other with gaps of about 2 s or less.

Seven one-hour runs on 02502dd, with the checker before these changes, were the first to reach a verdict: seeds 81000-81006,
16,846 events, 1,397 million sectors, no violation. The later runs are [below](#runs-before-the-last-check). One VM
vanished during seed 86001 or 86003; both passed on other VMs, and 86003 used about 1 GiB early on, so we blame the VM, without proof.

## Pauses, one event at a time

Longest sync, one run each. `fencefs bench --workload curlew-peak` with 28 hosts, 4 units, 500 images, 50,000 writes/s and one
event of 6 s; 8-core VM, units on tmpfs; commit da96022.

| Leader | Only committed extents | With 10,000 allocations a minute and 60,000 migrations an hour |
|---|---|---|
| killed | 25 ms | 109 ms |
| paused | 11 ms | 951 ms |
| partitioned | 16 ms | 1,005 ms |

The same shape mirrored, with 1,250 allocations a minute; three runs on three VMs, commit 7955425. At da96022, a primary that was
cut off from iSCSI had paused I/O for the whole 6 s.

| Mirror replica | Primary, ms | Secondary, ms |
|---|---|---|
| killed | 1,266, 1,484, 1,338 | 98, 146, 132 |
| paused | 1,288, 1,372, 1,383 | 1,325, 1,249, 1,272 |
| power-cycled | 1,511, 1,526, 1,548 | 304, 293, 175 |
| wiped | 1,112, 1,473, 1,304 | 116, 166, 152 |
| rolled back | 1,250, 1,501, 1,467 | 1,399, 1,276, 1,298 |
| cut off from iSCSI | 1,737, 1,855, 2,067 | 10, 61, 27 |
| cut off from the control API | 627, 687, 637 | 11, 67, 22 |
| cut off from its mirror | 1,247, 1,365, 1,289 | 1,252, 1,252, 1,294 |

## Review of the exemptions

A reader who wrote neither found the mirror rule stricter than the blanket exemption that it replaced, and one gap in the other. A host's
mediated write lands under the leader's key too, so while an image is relocated, the order rule would excuse a late one as a copy. Reads still
catch it, unless it is overwritten first. Runs without `relocate_images`, such as the first seven one-hour runs, have no such exemption.
Also, a unit recorded only changes of key per region, so the second of two writes by one leader was not recorded.

92ef550 closed both: copies carry a SCSI group number, and a change of attachment is recorded too. A third reader confirmed that this rule is
at least as strict. Units record a superset, the exemption is a subset, and an image's newest writer over all units is never older than on one.

## A third review

A model that had written none of the code listed the promises anew, and read the late changes to safety-critical paths for lost writes,
late writes and stale reads: 572f5ad, 178f013, 6880aae, 0756a69, 0227040, 38176d1, 3c23db5, 8d1d22b, 1d5ad38, ace903c, 21b13da, 303a58a, 57596dc, d385cb4 and bd222cc. It found none of those.

| Finding | Change |
|---|---|
| **A unit with a hung disk never left service**, because it answered pings and silence meant having no session. Since 38176d1 a fence waits for every unit, so each takeover in the cluster would have taken one to two leases for as long as the disk hung. A paused unit left after 15 s, not 10 | An unanswered preempt or probe counts as silence. `TestUnitThatAnswersNoPreemptLeavesService` timed out before |
| The guarantees still called a write through the server saved at its completion, which 572f5ad had ended for an image's overwrites | Corrected |
| They promised progress with a majority of the servers, which does not hold after reboots | Corrected |
| No workload was known to reach the freeing of deferred discards by timeout, or the recovery of held mediated writes | Three new ones. Throwaway mutations show that they do: freeing a rewritten range gave 117 violations in 60 s of `trim-idle`, and dropping held writes at a recovery 45 in 90 s of `shared-blocks` |
| The load balancer moved nothing in two runs of `--random-faults 4 --balance-latency 1us`, because no unit stayed slower than the others | A throwaway build without its thresholds made 541 moves in three 5-minute runs (seeds 120042-120044), with no violation |

**A mirrored pair once paused for 127 s**, and that log is gone. Two 10-minute runs on a single pair (seeds 120010 and 120011, 1,064 events) had
pauses of up to 26 s. In the four longest, faults of the servers, or of the only in-sync replica, followed each other with gaps of 3 s or less, and
writes resumed within about a second of the last. That is the likely cause, but no proof.

**One old fence of a healthy host was never explained** ([separate-machines.md](separate-machines.md)). Two runs with 72,000 migrations an hour and
144 kills, pauses and partitions of the servers each, but no fault of a host or unit, had no fence at all (seeds 120060 and 120061). It stays unexplained.

## Runs before the last check

None had a violation or an unexpected error. Until d7a491a, each local run had an 8-core AMD EPYC VM, with its units on ext4 or tmpfs.

| Runs | Commit | Seeds | Events | Verified sectors, millions |
|---|---|---|--:|--:|
| One hour of `random-faults` with `--random-faults 1.5`, through the Go client and NBD, each mirrored and not | a16525a | 87000-87003 | 12,836 | 795 |
| 20 minutes of the same | d7a491a | 90004-90007 | 4,413 | 276 |
| 66 runs of 3 to 15 minutes, an event every 0.7 to 4 s, with mediated I/O and race detector builds among them | 02502dd to d7a491a | | 22,831 | 6,260 |
| 7 runs, 44 minutes in all, on up to 11 separate machines, without the unmirrored Go client. Faults from outside included full disks and two destroyed primaries | 02502dd to d7a491a | | 683, plus those faults | 264 |
| `test/simulation`, 100,000 seeds | d7a491a | 25,000 each from 10200000, 10525000, 10550000 and 10575000 | | |
| 30 runs of 100 s to 10 minutes during the third review | 46b35ea to 6c1cc9e | 120001-120070, with gaps | 6,855 | 294 |

## The last check

[The last section](#the-long-runs-of-release-020) has its runs, on f781943. It found nothing. Its limits:

- Only the unmirrored Go client carried the peak. The mirrored Go client's run with random faults also shared the machine with the simulator.
- The four clusters on separate machines shared those 15 machines, so that one plan of faults served all. They carried 176,000 writes/s
  together, not Curlew's peak. No machine of the hosts lost power, since it holds their records, and no disk was lost or filled.
- Of the first four Curlew runs only the unmirrored Go client's had queued commands aborted by a preempt (424). All four had 800 takeovers whose order the units confirmed.
- Seed 133004 counted 149 fences, and the other runs with random faults 9 to 29. It cut one unit's portal off for 14 s, so hosts may have retired their
  own keys at the heal, when the server reached the unit before they did. The logs of a passing run are deleted, so that is a guess.
  Two runs through mirrored NBD did not confirm it. That seed drew no such partition when we ran it again, and counted 15 fences; a lone 14 s cut of a primary's portal caused none.

## The check after the ownership and recovery fixes

**Problem.** The runs above passed on a release in which a restarted guest could read a stale view, and a tool could end a running guest. The workloads never
did those things: a successor wrote before it read, and nobody opened an image beside its owner. No run had a flipped bit, a full disk or a lost packet.

**An independent check.** A model tester that wrote none of the fixes listed the promises of the requirements and the manual, and wrote a black-box client and checker in Python,
outside this repository. Each node has a network namespace, and its data on ext4. Eight guests use NBD, three of them through a real QEMU with raw or qcow2 disks. Every
request is logged with its start and end, and every sector of every read is checked. Its 15 scenarios cover tools, readers and second starts beside a guest; migrations,
also failed ones; takeovers that read first; kills, pauses, nftables cuts and packet loss; old, empty and corrupt disks; a reverted server; full pools and file systems;
relocation, drain, backup, restore and `recover`; and a rolling upgrade from release 0.2.0.

| Commit | Runs | Result |
|---|---|---|
| ae63efc (0.2.0) | 10 scenarios | All fail: writers beside live guests, writes that land after a successor's read, a corrupt qcow2 image, lost writes of a migration's source, clusters that never heal. Some of these are new promises |
| 3b5275e, f0fd52b, b4dbfc3 | 35 runs of up to 150 s, seeds 1-5 | No violation. Four runs failed by mistakes of the check, see below |
| d5c7c48 | All 15 scenarios, seed 6 | No violation |
| d0829aa | All 15 scenarios, seed 7 | No violation. One false hang, see below |

It does not cover real power loss, kernel clients, third-party targets, libvirt, cloned hosts or vhost-user. The machine had a load of 50 to 270 on 32 cores, so no stall was judged below 90 s.

Its false alarms were instructive:

- QEMU's flush at the end of a migration skips a node whose NBD export has been deleted. Only the upgrade run noticed, because at cluster version 2 the source is write-through.
- With lazy refcounts, QEMU clears the dirty flag at the end of a migration and sends no flush after that. On release 0.2.0 the destination reads the old header,
  repairs the image, and so takes it: if that migration then fails, the source gets `EPERM`. This lasts until the cluster version is 2 and the source's agent is upgraded.
- A tool that a returning holder has revoked is refused at each reconnect after the agent's restart, and the check's client retried for ever. Now 10 s of refusals are an error.
  The project's bench met the same revocation during a tool's open (seed 722), which then fails with `ErrOwnershipLost`; it continues as a reader.
- The others were a promise that 0.2.0 does not make, the relocation of a striped image, and `qemu-img check` on a dirty image.

**What the project's checker learned.**

| Addition | Options | Choice |
|---|---|---|
| Reads before a takeover's first write | In every workload, or only in those with reads | The second, so that the takeover latency of the write-only presets keeps its meaning |
| Readers and tools | Log every sync with its time, or copy the owner's table of saved writes before the reader starts | The copy: it costs the write path nothing, and needs no common clock |
| Packet loss | nftables needs root and namespaces; `pidfd_getfd` from the runner is refused in containers | A socket filter that each node attaches to its own connections. It drops only incoming packets, and a new connection is spared for up to 10 ms |
| Full disks | A loop device needs root | The store's injected `ENOSPC`, which also refuses overwrites. The independent check fills a real ext4 |
| Flipped bits | With a kill after 200 flips, both replicas tried had a corrupt record header, and refused to start | An orderly stop, after which the replica starts and is repaired |

Without the protection `take-at-open`, a 5 s run with one partition has about 600 violations, and each of 16 tools is writable beside a live owner.

**A hang, found by the extended random faults** (`random-faults`, seed 714, NBD, mirrored). A follower was reverted while a primary lost its disk. Two servers lacked a mark,
and would adopt the third's log only once every unit had reported its own. The empty replica could be refilled only by a leader, so there never was one, and `fencefs recover` advised a restore.
Counting an empty replica as an answer in every case would let a server give up the only log with a mark of a disk that is merely unmounted. So only a server that
already lacks a known mark goes ahead. One that lacks none still waits, and there a leader exists to refill the replica. If two logs have diverged and the only evidence is on the
missing disk, the adoption now discards one of them where the servers would have waited. `models/rollback` has no mirrors, so this clause is tested but not model-checked.
With the fix, five runs of 240 s (seeds 714-718, `--random-faults 1.5`) verified 23 million sectors with no violation.

## The long runs of release 0.2.0

These ran on release 0.2.0 (commit f781943), and none had a violation or an unexpected error. The four modes are the Go client and NBD, each mirrored
and not. Local runs had one 32-core VM.

| Runs | Seeds | Events | Verified sectors, millions |
|---|---|--:|--:|
| `curlew-failures.json` in four modes: 220 hosts, 16 units and 4,000 images for 180 s, on tmpfs | 130001-130004 | 44 | 759 |
| The same for 120 s, with `--random-faults 4` | 133001-133004 | 210 | 531 |
| 32 runs of 8 or 10 minutes, 16 at a time: `random-faults` and the seven small workloads of `test/faults/testdata`, with `--random-faults` 1.5 or 3. They cover the four modes and `--mediated`, on ext4 and tmpfs | 131001-131016, 132001-132016 | 11,460 | 1,127 |
| 15 separate machines, on ext4, with a 4-unit cluster for each mode at once. 8 minutes of Curlew's mix on 56 hosts, at 44,000 saved writes/s per cluster, then 8 minutes of `mixed-sizes.json` | 121001-121004, 121011-121014 | 1,239 | 233 |
| `test/simulation` | 100,000 from 13000000 | | |

The separate machines also had 411 kills and pauses of single processes, and 64 faults of machines, each of which hit all four clusters:
power loss of one machine, of all servers and of all units; two-way and one-way partitions; a pause, a clock jump, packet loss and slow
disks. Such a run checks what clients got back, but not the units' landing records, which need one clock.

The Curlew runs offer 1.5 M writes/s, which one machine carries only in the first mode. The other modes ran saturated, with a growing backlog.

| Million saved writes/s | Go client | Go client, mirrored | NBD | NBD, mirrored |
|---|--:|--:|--:|--:|
| `curlew-failures.json` | 1.50 | 1.25 | 0.82 | 0.59 |
| With random faults | 1.39 | 1.21 | 0.71 | 0.60 |

On earlier commits, a single fault of one replica of an in-sync pair paused I/O for at most 2.1 s in 48 local runs, and for at most 2.2 s on separate
machines, where a destroyed primary cost 1.2 s. Overlapping faults can block I/O for as long as they deny a quorum or an in-sync replica.

## The long runs of release 0.3.0

These ran on release 0.3.0, on one 32-core VM, and none lost a saved write or returned wrong data.

| Runs | Seeds | Verified sectors, millions | Failures |
|---|---|--:|---|
| `host-death-in-storm`, `host-pause-with-queued-writes` and `crash-before-commit`, unchanged, on tmpfs | The presets' | 363 | None |
| `shared-blocks-agent-kills.json` over vhost-user-blk with mirrors and `--random-faults 2`: 25 runs, 13 at a time | 170001-170025 | 19 | None |
| `random-faults` and six workloads of `test/faults/testdata` with `--random-faults 2`, on ext4: 16 runs of 240 s at once, over the Go client and NBD, mirrored and not, and vhost-user-blk | 180001-180016 | 184 | In 4, `unit add-replica` was refused, which 0.5.0 fixes |
| A black-box NBD checker that a model tester wrote separately, with a network namespace and a faulty disk per node: 11 configurations of 240 s, with 1,294 faults | 401-411 | 417 | None. During a single cut link or hung disk, the longest request took 15.4 s |
| `test/reproductions/testdata/upgrade_matrix.py`: upgrades from 0.1.0, 0.2.0 and 0.3.0~pre1 under load, after crashes and rolling, then a restore of the old backup; 21 cases | | | None |
| `test/simulation` | 100,000 from 1 | | None |

Overlapping faults can block I/O for as long as they deny a quorum or an in-sync replica. In the runs with random faults, which overloaded the machine, the longest sync took 70 s.
