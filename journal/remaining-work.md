# What the unfinished features of 0.4.0 still need

Open bugs are in [known-issues.md](../docs/known-issues.md). This file has what is not a bug yet: the state of each feature that is off by default, and what other changes must respect.

| Feature | Switch | Decision |
|---|---|---|
| Ring engine | `store_engine = "ring"`; in tests `FENCEFS_TEST_STORE_ENGINE=ring` | [ring-engine](decisions/ring-engine.md), [ring-speed](decisions/ring-speed.md) |
| Snapshots and clones | `FENCEFS_SNAPSHOTS=1` on every server | [snapshot-metadata](decisions/snapshot-metadata.md), [layer-engine](decisions/layer-engine.md) |

Pass `-count=1` to `go test` after a change of these variables.

## The wait for the writers

It is on ([decision](decisions/wait-for-writers.md)).

1. A host keeps its record of the saved writes on a third-party unit only in memory, so the restart of an agent during the outage of the target needs the operator. That record is a sample; a checksum of each whole write would need a new form of PRESENT_SAVED_WRITES. The stamp after each write through the server is not timed, and verifies the whole disk identity each time.
2. `test/simulation` has its own unit manager, which does not wait.
3. Each layout return takes one more Raft commit, for its receipts. It could share the commit of the return. So does each write through the server to a unit without a mirror in sync, whose counter `FinishWrite` could carry. Neither is measured.
4. `RunFileWrite` and `WithLoggedFlushes` overlap, and should be one function. The operator of `PromisesAcrossRestarts` trusts the disk for any host, so that test cannot see a wait that never ends.
5. A restore asks no host, so it accepts a rebooted sole replica on an old disk. It could refuse that replica without a new flag, as `explainRisk` does for a silent peer, or collect the hosts' receipts before it switches the history.

## The archive

It is on ([decision](decisions/metadata-archive.md)).

1. `reusewriter` and `restore/inference` serve only upgrades and old backups. Their part of the state machine, `metadata/restore_storage.go`, stays in `metadata`, whose private tables it changes.
2. Tests of the reuse log remove the protection `start-archive` in a `mutation` build. Those include the hung-disk test of `test/faults/replica_membership_test.go`.
3. Never run with it: metadata of gigabytes. No test covers a LAYOUTGET that a rejecting archive refuses to a Linux client.

## The ring

| Condition for the default | State |
|---|---|
| No slower than `log` through a pair | On disks, not met: on a file system of the size that 0.3.0 takes, destaging saturates the disk at 94,000 writes/s, and the p99 is seconds against 60 ms. With the same space used, on a faster VM, it is 11 ms against 50. `curlew-unit-full` misses narrowly, and `curlew-unit-wide` has no comparison yet. On tmpfs, not met: 2-3 µs more per write, and twice the p99 of `curlew-peak`. [ring-speed](decisions/ring-speed.md) has the figures and the misses. In CI only the tests of package `ring` reach relocation, which needs a full log of 256 MiB |
| CI with the ring as the default | Every suite has passed with it once, the race detector, `test/migration` and `test/interop` included |
| 50 random fault runs | 49 were clean, at 30 s each and before the last fixes. The other met an error of the checker, which is fixed |
| The promise checker on ext4 and XFS | Clean with record replication and relocation: 8 runs of 60-200 s with 358 faults |
| Space and write amplification | 1.19 and 1.23, before the third checkpoint was added |
| Restart time, extent counts, sequential reads | [Measured](../docs/performance.md#sizing-the-ring) on a busy machine. Repeat them on a quiet one. Random first writes fragment the home files |
| CPU, also for 512-byte writes; tmpfs | Not measured |

No ring test covers a partly resynchronized empty peer as a source of repairs, and no cluster test in CI has a log above about 200 MiB.
The ring and the `log` engine each have their own non-temporal copy and block helpers.

## Record replication

It is on for every ring pair ([decision](decisions/record-replication.md)).

1. Not run since it became the default: all of CI with the ring. No simulated pair uses `fencefs-mirror/2` any more.
2. It is not shown that guests keep 70% of their rate during a rebuild: copies yield to them only through `resync_rate`. Syncs of up to 9 s on a saturated disk are unexplained. Both need a quiet machine.
3. Its CPU per write equals that of `fencefs-mirror/2` within the noise. One goroutine receives, decrypts and applies.
4. A primary that is killed together with the leader has not been timed.

## The agent

The non-test code of `internal/agent` has about 7,300 lines, and was meant to fall below the 5,733 of 0.3.0. The block-job guard has 618, the table of resent writes 287 and the log of stalls 136; all three are new.
The guard has run only with QEMU 7.2, and the recall and log entry that it adds to a qcow2 switchover are not timed.
Only its author has tested `watch-saves`, and not under systemd, AppArmor, SELinux or `virtqemud`, with saves on NFS, or with a kill. It reads the file and libvirt's job just after each event, which is its one known loss.

## The host's speed

`client` is split into `session`, `writeback` and `layout`; the effect on speed is not measured. Speed work has not begun, because [losses](../docs/known-issues.md#lost-data-and-wrong-answers) are open.

## The layer engine

1. Its speed was measured only on a busy machine, without iSCSI or a mirror. Still to show: 80% of the plain rate over 8 GiB for 60 s, reads within 10% at 1 and 100 snapshots, and recovery under 300 ms from a cold store.
2. A lone write to a region without a page writes five blocks. [layer-engine](decisions/layer-engine.md) has two untried savings.
3. The pool's limit is the unit's size, whatever its extents take. Only a full disk stops first writes sooner.
4. No command gives up a corrupt page. A directory that the store returns as zeros without an error reads as home, and only CHECK LAYERS notices.
5. The injected full disk also rejects overwrites, unlike a real one. The journal's write then fails, and with it every flush and preempt of that unit.
6. Its test of the stored format compares a checksum. The release needs a stored sample to open, as the other formats have.

## Snapshots in the metadata and the leader

They are off without `FENCEFS_SNAPSHOTS=1`; see [snapshot-metadata](decisions/snapshot-metadata.md).

1. [Moves](decisions/layered-relocation.md) refuse an image that has clones, and the flattening of a clone with snapshots on its template's units.
   An unreadable block stops an image's move, instead of being left for last. Frozen layers are copied inside the guest's pause. The source's rows are erased by a sweep of the whole unit for each layer, while the image's snapshots wait.
   Every restore forgets the copies of a spread snapshot. No move was timed. No conversion with layers was tested with a fault.
2. A [restore](decisions/snapshot-restore.md) from a backup does not follow a later relocation or flatten, and frees later snapshots and clones instead of recovering them. Only its author has tested it.
   Untested: such a restore when the units were lost inside a rollback, a move or a removal. A new head whose nearest ancestor on an old disk is half removed would stay blocked. `check --deep` fails after 50 s, and is not timed.
3. No test reaches the check of a replica's release. The random runs of `test/cluster` have no spread, no resize and no image above 16 MiB; only scripts do.
4. Not measured on a quiet machine: a guest's pause, 4,000 snapshots beside the main job (`snapshot_images` of `fencefs bench`), and the rollback and cleanup of a large image.
5. Every deletion copies home all of an image's extents again, and searches them for zeros, even where the layer has no page. A later deletion restarts that pass.
6. An operation on a sole archive member that is down waits 15 s before it fails.

## Snapshots in the commands and on the hosts

See [snapshot-differences](decisions/snapshot-differences.md).

1. `image du` counts no map pages, and reads the whole layer table of each unit. No command shows what the deletion of a snapshot would free.
2. Not tested: a booted guest; an old image with `@` in its name; a killed `import-diff`; a reader of a snapshot on an NBD socket of `agent attach`.
3. A difference sends one command for each extent, and for each run of a new extent, one at a time. It is not measured on a large, fragmented image.
4. `--all` groups only guests with a `-uuid`, and a guest with more than 16 disks fails. An NBD client of a snapshot needs a leader to reconnect.
5. Plain I/O through the new dispatch is not timed. It gained one comparison for each command, and two loads for each flush.

## What snapshots must respect

- The observer of each table that a restore needs calls `requiredChange.addFile`, or replies do not wait for the archive.
- Migrations to version 7 go in `State.migrateToVersion7`.
- `ring.MaxSize` is 2 PiB, `store.MaxSize` 1 PiB, and `IsSizeFixed` refuses growth. Every change of a ring's data goes through `sequencer.appendChanges`.
