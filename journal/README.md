# Journal

`decisions/` has one file for each design decision: the problem, the options with their figures, and what failed.
`bugs/` has one file for each bug, by component. [remaining-work.md](remaining-work.md) lists what the unfinished features of 0.5.0 still need. [time-breakdown.md](time-breakdown.md) shows where the main job's time goes at full size. [release-check.md](release-check.md) has the promises of 0.5.0, and how each was checked.
[release-figures.md](release-figures.md) has the runs behind the figures of 0.5.0, and [earlier-figures.md](earlier-figures.md) the figures of earlier releases.

| Decision | Subject |
|---|---|
| [admin-api](decisions/admin-api.md) | The admin API |
| [aged-images](decisions/aged-images.md) | Aged images |
| [agent-attachments](decisions/agent-attachments.md) | How long an attachment lasts |
| [agent-limits](decisions/agent-limits.md) | Bounding the agent |
| [batched-sockets](decisions/batched-sockets.md) | One socket write per batch, on the caller's thread |
| [bounded-work](decisions/bounded-work.md) | Bounded work |
| [cache-misses](decisions/cache-misses.md) | What a write costs at the peak |
| [certificates](decisions/certificates.md) | Identity and certificate rotation |
| [changed-tests-review](decisions/changed-tests-review.md) | Review of changed tests |
| [checksums](decisions/checksums.md) | Keyed hashes instead of CRCs |
| [client-design](decisions/client-design.md) | The client's state machine, and its other request shapes |
| [client-suspicions](decisions/client-suspicions.md) | Suspected bugs of the client and of ownership that led to no change |
| [cloned-hosts](decisions/cloned-hosts.md) | A second machine under a host's name |
| [cluster-version](decisions/cluster-version.md) | The cluster version |
| [contradictions](decisions/contradictions.md) | Contradictions between the documents |
| [corrupt-copies](decisions/corrupt-copies.md) | A corrupt block on the new primary |
| [cost-of-the-fixes](decisions/cost-of-the-fixes.md) | The cost of the fixes |
| [deployment-trial](decisions/deployment-trial.md) | Following the deployment guide |
| [event-loop](decisions/event-loop.md) | One event loop for the agent's sockets and rings |
| [extent-placement](decisions/extent-placement.md) | Extent size, whole-extent commit, and home unit against striping |
| [fairness](decisions/fairness.md) | Pacing large transfers beside a neighbor |
| [foundations](decisions/foundations.md) | The layout type, failover without a grace period, and what we wrote ourselves |
| [generator-overhead](decisions/generator-overhead.md) | The generator's own cost |
| [guest-sockets](decisions/guest-sockets.md) | A socket for each guest |
| [host-speed](decisions/host-speed.md) | The host path's speed |
| [handoff](decisions/handoff.md) | Ordering conflicting requests, and the time of a handoff |
| [healing](decisions/healing.md) | Replica slots, and replacing dead replicas |
| [history-ids](decisions/history-ids.md) | History ids and bootstrap |
| [hold-writes](decisions/hold-writes.md) | Holding writes until their sync |
| [image-limits](decisions/image-limits.md) | Limits of an image's I/O |
| [image-ownership](decisions/image-ownership.md) | Image ownership |
| [iscsi-target](decisions/iscsi-target.md) | The unit's command path |
| [layer-engine](decisions/layer-engine.md) | Snapshots in a unit: redirect on write, its journal and its pages |
| [linux-client-pages-and-probes](decisions/linux-client-pages-and-probes.md) | Whole pages, probes, times and errors of the stock Linux client |
| [linux-client](decisions/linux-client.md) | Keeping the promises for the stock Linux client |
| [linux-write-layouts](decisions/linux-write-layouts.md) | Write layouts for Linux only on direct opens |
| [load-balancing](decisions/load-balancing.md) | Moving images by load: built, measured and removed |
| [rebalance](decisions/rebalance.md) | Evening out long-term load, space and primaries on command |
| [load-generator](decisions/load-generator.md) | The load generator |
| [local-cluster](decisions/local-cluster.md) | Ports, sockets and processes of a local cluster |
| [machine-descriptions](decisions/machine-descriptions.md) | Deriving units, ports and bundles from machines |
| [mediated-io](decisions/mediated-io.md) | Mediated I/O is write-through |
| [metadata-archive](decisions/metadata-archive.md) | A copy of the metadata on the units, and a restore that replays it |
| [wait-for-writers](decisions/wait-for-writers.md) | A rebooted unit without a mirror waits for the receipts of its writers |
| [metadata-restore](decisions/metadata-restore.md) | Restoring old metadata without exposing another file's blocks |
| [metadata-state](decisions/metadata-state.md) | Metadata in memory, at 50 million extents |
| [minimum-release](decisions/minimum-release.md) | A minimum release for running programs |
| [mirror-onto-its-source](decisions/mirror-onto-its-source.md) | Refusing a block job whose target is its own source |
| [mirror-promotion](decisions/mirror-promotion.md) | Deciding a promotion from cached statuses |
| [mirroring](decisions/mirroring.md) | Mirroring |
| [nfs-server](decisions/nfs-server.md) | The NFS front end |
| [one-machine-scheduling](decisions/one-machine-scheduling.md) | Scheduling 239 processes on 32 cores |
| [pair-cpu](decisions/pair-cpu.md) | The CPU and the serial stages of a ring pair |
| [peer-comparison](decisions/peer-comparison.md) | Comparing with peers |
| [promise-checker](decisions/promise-checker.md) | The promise checker |
| [quarantine-and-unsynced-writes](decisions/quarantine-and-unsynced-writes.md) | Quarantine and unsynced writes |
| [rate-search](decisions/rate-search.md) | Searching for the highest rate |
| [readers-until-a-write](decisions/readers-until-a-write.md) | A write ends a view, not a take |
| [record-replication](decisions/record-replication.md) | Record replication for pairs |
| [rejected-writes](decisions/rejected-writes.md) | Writes that a unit rejects after they have completed |
| [request-shapes](decisions/request-shapes.md) | Requests other than 4 KiB overwrites |
| [restore-and-recover](decisions/restore-and-recover.md) | A restore that keeps the newest copy, and `fencefs recover` |
| [reverted-servers](decisions/reverted-servers.md) | Reverted servers |
| [epoch-witnesses](decisions/epoch-witnesses.md) | Witnesses of a change of an in-sync set |
| [ring-engine](decisions/ring-engine.md) | The ring engine returns, with a table that can be verified |
| [saved-memory](decisions/saved-memory.md) | Admitting saved memory on exact evidence |
| [ring-speed](decisions/ring-speed.md) | The size of the ring, and the pace of its background work |
| [ring-sweep](decisions/ring-sweep.md) | The ring's sweep skips what is overwritten |
| [separate-machines](decisions/separate-machines.md) | 4, 16 and 64 units on separate machines |
| [server-recovery](decisions/server-recovery.md) | Recovering a server whose disk may be old |
| [simulation](decisions/simulation.md) | Deterministic simulation |
| [snapshot-metadata](decisions/snapshot-metadata.md) | Snapshots in the metadata and the leader: births, layers and the order of their commands |
| [snapshot-restore](decisions/snapshot-restore.md) | Restoring and checking layers: the units' tables win |
| [layered-relocation](decisions/layered-relocation.md) | Relocation, drain, flattening and spreading of images with snapshots and of clones |
| [overload](decisions/overload.md) | Keepalives and admission at a busy unit |
| [slow-disks](decisions/slow-disks.md) | Naming, handing over from and evicting slow disks |
| [layer-space](decisions/layer-space.md) | Deletions, rollbacks and discards of layers on a full disk |
| [one-space-limit](decisions/one-space-limit.md) | Extents and layers share a unit's size |
| [snapshot-differences](decisions/snapshot-differences.md) | Layers in the unit's dispatch, and differences between snapshots |
| [snapshot-gate](decisions/snapshot-gate.md) | Switching snapshots on: content ids, recovered layers, the cost of writes and deletions |
| [users-of-an-image](decisions/users-of-an-image.md) | Remembering idle and silent users, and QEMU's disconnected nodes |
| [space-across-replays](decisions/space-across-replays.md) | Keeping a write's space across a replay |
| [standards-nfs-nbd](decisions/standards-nfs-nbd.md) | Reading the NFS and NBD code against the specifications |
| [standards-storage](decisions/standards-storage.md) | The storage code against the texts that it assumes |
| [stricter-fault-tests](decisions/stricter-fault-tests.md) | Fault tests that avoided bugs |
| [switchover](decisions/switchover.md) | Switching over before an orderly stop |
| [steady-tests](decisions/steady-tests.md) | Tests that do not depend on the machine's speed, and the file system of CI |
| [ten-times](decisions/ten-times.md) | Logins and keys on demand, for 2,200 hosts and 256 units |
| [third-party-targets](decisions/third-party-targets.md) | Fencing on a third-party target |
| [unit-conversion](decisions/unit-conversion.md) | Converting a unit's engine under load |
| [unit-fencing](decisions/unit-fencing.md) | Fencing and rollback detection inside a unit |
| [unit-store](decisions/unit-store.md) | The unit store |
| [unit-suspicions](decisions/unit-suspicions.md) | Suspected faults of the units |
| [unit-write-path](decisions/unit-write-path.md) | CPU per write on a mirrored unit |
| [vhost-user-handoff](decisions/vhost-user-handoff.md) | Migrating a guest whose agent may be dead |
| [vhost-user-reconnection](decisions/vhost-user-reconnection.md) | QEMU loses its reconnection while a guest is paused |
| [current-hypervisors](decisions/current-hypervisors.md) | NBD connections across a restart, resize over NBD, memory slots and file-backed memory |
| [release-040-compatibility](decisions/release-040-compatibility.md) | What moved to cluster version 8, and how 0.4.0's formats stay readable |
| [virtual-time-cluster](decisions/virtual-time-cluster.md) | The shipped daemons on a virtual clock |
| [withdrawn-store-and-replication](decisions/withdrawn-store-and-replication.md) | The circular log and record replication are withdrawn |
| [write-through-files](decisions/write-through-files.md) | Ordinary files write through |
