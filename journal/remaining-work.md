# What the unfinished features of 0.5.0 still need

Open bugs are in the [known issues](../README.md#known-issues). This file has what is not a bug yet: the state of each feature that is off by default, and what other changes must respect.

| Feature | Switch | Decision |
|---|---|---|
| Ring engine on tmpfs | `store_engine = "ring"`; in tests `FENCEFS_TEST_STORE_ENGINE=ring` | [ring-engine](decisions/ring-engine.md), [ring-speed](decisions/ring-speed.md) |

Pass `-count=1` to `go test` after a change of these variables.

## Losses without an attempt

Three narrow cases of the agent have neither an attempt nor a proof. Their files name a remedy: [formatting after a reconnection](bugs/agent/formatting-from-other-namespace-overwrites-raw-disk.md),
[a frozen QEMU](bugs/agent/agent-restart-lets-block-copy-erase-its-source.md), and [a second node's close](bugs/agent/second-node-ends-attachment-of-retrying-disk.md).

## Suspected bugs

Model testers saw or read these, and had no time to script them.

- A failed `LogInAhead` is repeated only by a request.
- In one rolling upgrade, an image with 4 KiB extents on a host without direct I/O took 40 s to recover from a unit's kill. It may have been only a backlog.
- A repair was not repeated for a read that came 75 ms after its pair had synchronized.
- `confirmEpoch` and `verifyLog` have fixed timeouts, which slow witnesses could always exceed.
- `image clone` fails at once during a relocation. `import-diff` onto a draining unit fails only after it has applied its stream. A restore from a backup says that a deleted clone keeps its newest writes.
- A failed probe of a restore unregisters its key, which might hide a target's restart. A refused `Truncate` invalidates a recorded handoff.
- Three refused block jobs on sparse qcow2 with 4 KiB clusters kept their data, but `qemu-img check` found the image unclean.
- Once in 96 faults, a guest that started 4 ms after its predecessor was killed got a read-only disk. The logs suggest that the predecessor had not exited.

Most new Go tests of the idle users and of the restore were not run on the code before their fixes; their scripts were.
A model tester has only read the restore's probe, the restore without an archive, the repair of one flipped bit, the repeated heartbeats, elections on slow disks, forced commands beside snapshots, `unit add-replica` of a slot,
the refusal of a truncation, a snapshot's vhost-user socket, the paused keeper, the guard against formatting, and re-added servers. The model of the in-sync sets lacks a lone primary's verification of the log.

## The wait for the writers

It is on ([decision](decisions/wait-for-writers.md)).

1. The hosts' stamps on a third-party unit are not timed, nor is the leader's after each write through the server, which verifies the whole disk identity each time.
2. `test/simulation` has its own unit manager, which does not wait.
3. Each overwrite of an image through the server to a unit without a mirror in sync takes one more Raft commit ([options](decisions/mediated-io.md#the-flush-counters-commit)).
4. `RunFileWrite` and `WithLoggedFlushes` overlap, and should be one function. The operator of `PromisesAcrossRestarts` trusts the disk for any host, so that test cannot see a wait that never ends.

## The archive

It is on ([decision](decisions/metadata-archive.md)).

1. `reusewriter` and `restore/inference` serve only upgrades and old backups. Their part of the state machine, `metadata/restore_storage.go`, stays in `metadata`, whose private tables it changes.
2. Tests of the reuse log remove the protection `start-archive` in a `mutation` build. Those include the hung-disk test of `test/faults/replica_membership_test.go`.
3. Never run with it: metadata of gigabytes. No test covers a LAYOUTGET that a rejecting archive refuses to a Linux client.

## The ring

[ring-speed](decisions/ring-speed.md) has its gate on disks, the missed targets and the designs that would meet them.

1. On tmpfs it takes more CPU for each write than 0.3.0 ([pair-cpu](decisions/pair-cpu.md)), so `in-place` is the default there. A log of 256 MiB would save 0.5 µs, and a shorter sweep window 0.25.
2. A survivor of a wide working set costs [four single pages](decisions/ring-sweep.md), even if it is then appended again. An import is written twice. Random first writes are slow, and fragment the home files.
3. Restart time, extent counts and sequential reads were [measured](../docs/performance.md#sizing-the-ring) only on a busy machine, where the idle read rate varies from 33% to 410% of the fresh one.
4. In CI only the tests of package `ring` reach relocation, which needs a full log of 256 MiB.

No ring test covers a partly resynchronized empty peer as a source of repairs, and no cluster test in CI has a log above about 200 MiB.
The ring and the `log` engine each have their own non-temporal copy and block helpers.

## Record replication

It is on for every ring pair ([decision](decisions/record-replication.md)).

1. No simulated pair uses `fencefs-mirror/2` any more.
2. In [one run](release-figures.md#failures) of a rebuild on a disk, guests kept 60% of their rate in the worst second, and the copy reached 90 MB/s. Copies yield to guests only through `resync_rate`. Syncs of up to 9 s on a saturated disk are unexplained.
3. A pair misses its targets on tmpfs: [pair-cpu](decisions/pair-cpu.md) has the bottlenecks. A retransmission timeout on one of its four connections stalls the stream.
4. A primary that is killed together with the leader has not been timed.

## Slow disks and machine descriptions

Both are on ([slow-disks](decisions/slow-disks.md), [machine-descriptions](decisions/machine-descriptions.md)). Handover and eviction need a ring pair.

1. Only one event of `slow-disks` has run at its full size, [once](release-figures.md#failures). Other units' p99 was 15.5 ms, against 6-7 ms in runs without events.
2. Nothing helps a unit whose replica lacks processor time. A trial handover did harm, and is removed.
3. A replaced slow replica gets no stream during the rebuild.
4. No bundle has been started by systemd. The two new alert rules have not been evaluated by Prometheus.

## Healing

It is on wherever slots are declared ([decision](decisions/healing.md)).

1. `TestHealingSeeds` has run about 3,400 seeds, not 10,000. A seed takes about 5 s of one core: `go test ./test/cluster -run 'TestHealingSeeds$' -seeds 30000 -timeout 0`.
2. Not measured on a quiet machine or on disks: an idle rebuild's rate (target: 500 MB/s), and the data that a maintenance compares (5%).
3. A replaced replica gets no stream during the rebuild, and `disk fail` drops to one copy. Both need a third replica.
4. A `ring` catch-up shows no progress while it sends holes, and perhaps while the secondary applies them. The first synchronization of an empty unit of 10-15 GiB took 1.2-1.4 s at a load of 200, and 11 s
   under the race detector, where a timeout of 3 s replaced healthy replicas in turn. The cause is not profiled. Measure it on 2.5 TiB, against the default of 10 minutes.
5. No test of this repository mounts a real file system for the marker file. The black-box checker passed with slots and real mounts, but that extension was not kept.
6. Probations are not replicated. A block that a rebuild cannot read is repaired only by an operator, from the kept slot.

## Ten times the customer

Logins and keys on demand are on ([decision](decisions/ten-times.md)).

- A link's `leader` is scoped to its unit. A wait that depends on another unit needs `Manager.leader`, or it advances only every 200 ms.
- **A failover at the full shape and 200,000 writes/s takes about 4 s, and a takeover 5 s,** against 3 s each, on one machine. The [journal](decisions/ten-times.md#what-stands-in-the-way) has the next steps.
- Heartbeats keep the receipt of every unit that a host has used since its boot. Their cost at 256 each is not measured.
- A storm's handoffs miss their 100 ms. Each takes three Raft rounds, which one call for the start, the grant and the first extents would make one.
- While a server is down, each round of replies rewrites the `state` of half of the units.

## Separate machines

[time-breakdown](time-breakdown.md) has four tables at full size. `bench` cannot kill or pause a running agent, so the three failure presets ran there with the Go client, and it has no `uninvolved_sync` for a fault from outside.
Every host gets its own agent only if the counts of machines and of their agents have no common factor, because `bench` assigns both by the host's index modulo their count.

## Limits, sector size and usage

All are on ([decision](decisions/image-limits.md)). So is the [pacing of large transfers](decisions/fairness.md). A paced transfer gets a third of its rate, and writes still raise a lone neighbor's p99 up to 3 times. Paced images do not share one window, and pacing was not measured over vhost-user or beside the main job.

## Rebalancing

`unit rebalance` and placement by load are on ([decision](decisions/rebalance.md)).

1. It has had no independent test. No rebalance has moved large images or run on disks, so its rate and its guests' stalls are unmeasured.
2. Clones and their templates never move, so a cluster of clones is balanced only by `snapshot spread` and placement.
3. `rebalanceUnits` of test/cluster is not in `Operations`, so it has not met lost disks, restores or healing.

## Tests that have failed without a known cause

[steady-tests](decisions/steady-tests.md) has the causes that were found. Tests of real processes still fail if one is starved for many seconds.

| Test | What happened |
|---|---|
| `TestReplacedSecretRewritesEveryLabel` | No "rewrote a lost label", once. It now waits until the released areas are zeroed, since those batches rewrite the label silently. That cause is inferred |
| `TestLIO` | At a load of 350, its emulated target missed the 5 s of a login, and the timeout of `check` |
| `TestBackupIsRolledForwardUnlessLaterChangesAreDiscarded` | A wait for host `(unknown)`. A command's key is now archived first, but no test forces that race |

## The agent

The non-test code of `internal/agent` has about 7,300 lines, and was meant to fall below the 5,733 of 0.3.0. The block-job guard has 618, the table of resent writes 287 and the log of stalls 136; all three are new.
The guard has run only with QEMU 7.2 and 11.1, and the recall and log entry that it adds to a qcow2 switchover are not timed.
With QEMU 11.1, `test/migration` and the scripts have not run, and `test/agent/only_qemu_7.txt` needs other ways to its states. No guest has used a hot-plugged DIMM for its buffers.
A vhost-user message exchange is not finished at SIGTERM. The package's agent cannot check file-backed memory ([current-hypervisors](decisions/current-hypervisors.md)).
`watch-saves` has run only with libvirt 9.0 and 12.8, and not under systemd, AppArmor, SELinux or `virtqemud`, with saves on NFS, or with a kill.

## The host's speed

[host-speed](decisions/host-speed.md) has the figures, and the bottleneck of each missed target. Not built:

1. A second session to a unit for large reads.
2. Requests with several buffers in `client`, which would replace the agent's staging copy.
3. The copy into the retention log outside the inode's mutex, and completions that are published in batches. Until then more queues add no speed.

First writes, writes with discards, and writes through the server to a single replica are slower than on 0.3.0. On an EPYC the main job's agents are no cheaper.
The loop's direct wait relies on the order in which Go's scheduler takes its queues. `TestSoleProcessorRunsWokenGoroutinesBeforeItWaits` checks that for each new Go release.

## The layer engine

Snapshots are on; [snapshot-gate](decisions/snapshot-gate.md) has what was tested and measured.

1. Not timed: anything on a disk, recovery from a cold store, an image without snapshots against a build without layers, and the pause of a snapshot at a high rate on separate machines.
2. A lone write to a region writes three or four blocks. Only a page for a few entries that is smaller than a block would save more.
3. A first overwrite cannot spill to another unit, so a [full one](decisions/one-space-limit.md) pauses its guest although the others have space.
4. No command gives up a corrupt page. A directory that the store returns as zeros without an error reads as home, and only CHECK LAYERS notices.
5. The injected full disk also rejects overwrites, unlike a real one. The journal's write then fails, and with it every flush and preempt of that unit.

## Snapshots in the metadata and the leader

See [snapshot-metadata](decisions/snapshot-metadata.md).

1. [Moves](decisions/layered-relocation.md) refuse an image that has clones, and the flattening of a clone with snapshots on its template's units.
   An unreadable block stops an image's move, instead of being left for last. Frozen layers are copied inside the guest's pause.
   Every restore forgets the copies of a spread snapshot. No move was timed. No conversion with layers was tested with a fault.
2. A [restore](decisions/snapshot-restore.md) from a backup does not follow a later relocation or flatten, as for a plain image.
   Untested: such a restore when the units were lost inside a rollback, a move or a removal. `check --deep` fails after 50 s, and is not timed.
3. No test reaches the check of a replica's release. The random runs of `test/cluster` have no spread, no resize and no image above 16 MiB; only scripts do.
4. Every deletion searches all of an image's extents for zeros, with one command for each. A later deletion restarts that pass.
5. An operation on a sole archive member that is down waits 15 s before it fails. A snapshot's [pause](decisions/snapshot-gate.md#the-pause) takes several rounds of the servers, one after the other.
6. Only a restore gives a snapshot a new content id. `fencefs recover --apply` with an outdated replica does not.

## Snapshots in the commands and on the hosts

See [snapshot-differences](decisions/snapshot-differences.md).

1. `image du` counts no map pages, and reads the whole layer table of each unit. No command shows what the deletion of a snapshot would free.
2. A reader of a snapshot on an NBD socket of `agent attach` was tried once, and has no test.
3. A difference sends one command for each extent, and for each run of a new extent, one at a time.
4. `--all` groups only guests with a `-uuid`, and a guest with more than 16 disks fails. An NBD client of a snapshot needs a leader to reconnect.

## The admin API

See [admin-api](decisions/admin-api.md).

1. Changes of units, servers and machines have no idempotency keys. No test repeats a successful `unit/add`, `unit/add-external` or `server/trust-disk`.
2. Errors without a sentinel, such as those of a Raft membership change, have the code `failed`. `ErrInvalid` gives `invalid_argument` even where the cause is the object's state.
3. No test lists a task of the kinds conversion, rebalance, rollback or cleanup, and only drain, resync and rebalance have remaining bytes.
4. No generator for another language has read the specification. The commands have no flags for filters, pages or tasks.

## What snapshots must respect

- The observer of each table that a restore needs calls `requiredChange.addFile`, or replies do not wait for the archive.
- Migrations to version 7 go in `State.migrateToVersion7`.
- `ring.MaxSize` is 2 PiB, `store.MaxSize` 1 PiB, and `IsSizeFixed` refuses growth. Every change of a ring's data goes through `sequencer.appendChanges`.
