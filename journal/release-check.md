# The release check of 0.5.0

A model tester that wrote none of the product listed the promises, recorded what clients sent and got back while nodes failed, and checked each record.
**No run lost a saved write or returned wrong data.** The faults that it found are in the deployment, and in the checkers.

Everything ran on one 32-core VM, which other work kept at a load of 170-830, with its one virtual ext4 disk often saturated. So no duration here is a figure of
the product, and no run came near Curlew's rate. Most runs used 1de1b2d4. A shorter set was repeated on 102a7f33 and 78533d67.

## Method

| Tool | Configuration | What it records |
|---|---|---|
| B: `fencefs bench` | Agents, vhost-user or NBD, mirrored `ring` units on the disk | Each request and reply, and what landed on the units |
| C: the black-box checker of [promise-checker](decisions/promise-checker.md), which shares no code with the product | Agents, NBD, mirrored `ring` units. Each node has a network namespace, and ext4 or XFS on a disk in memory that loses unflushed writes | Each request and reply, with the versions that each sector may hold |
| P: the package | Four Debian 12 containers with systemd, in their own network | `bench --config` through the installed agent |
| S: scripts | `fencefs up` with mirrored `ring` units | The last value of each block |

C gained snapshots under a running guest, clones, rollbacks and flattens, free slots, random healing commands, and a rolling upgrade with `unit convert`.
These additions were not run against a build without their protections.

## The promises

| Promise | Check | Result |
|---|---|---|
| A synced write survives any crash or failover | B, C: kills, power losses, old and empty disks. C reads every image again from the secondaries | Held |
| No I/O of a previous holder lands after a reissue | B: landing records, and preempts before each takeover. C: delayed packets, and probes by the old holder | Held |
| Every unit preempts a key before a range is reissued, also one at which the host has not logged in | B. C with 6 units, 4 images, relocations and faults of hosts | Held |
| A read returns the latest saved data, and no uninitialized or freed block | B, C, with deletions, shrinks and a full pool | Held |
| One writer; nobody displaces a live guest; a tool is refused beside a writer | B, C | Held; see the false alarm below |
| Without a layout, I/O goes through the server | B, C: hosts cut from units | Held |
| An outage blocks I/O and fails none; the cluster becomes healthy without a command | B, C | Held. C's longest request took 46 s, while two servers were down for 45 s |
| A corrupt block is repaired from the mirror | B. C with seed 514: 1,835 bits in the log, the home file and the table of one replica of each pair | Held. C's earlier runs flipped nothing, because it knew only the files of the `log` engine |
| A returning replica gets every changed block | C at a `resync_rate` of 4 MiB. S at the constants of the code, below | Held |
| A snapshot has every write saved before it and none issued after it, and never changes | C: 538 snapshots under faults | Held |
| A clone is its snapshot and its own writes, also once flattened; a rollback restores the snapshot | C: 172 clones, 78 flattens, 92 rollbacks | Held |
| An incremental stream gives equal bytes; a dirty bitmap is exact to 4 KiB | S: `export-diff`, `import-diff`, `spread`, `qemu-img compare`, `nbdinfo`, without faults | Held |
| A dead replica is replaced without a command, and erased only later | C with a timeout of 3 s. P: a machine killed for good, then the other two at once, then all three back | Held |
| No healing command without a flag loses data | C: 105 random `disk fail`, `disk erase`, `remove-replica` and `maintenance enter` amid faults | Held. The 15 unsafe ones were refused |
| A slot does not use a disk that is missing or another's | P: two disks swapped, one unmounted, one exchanged | Held |
| An image's limit holds within 5%, and follows it | S: fio over NBD for 20 s, on two hosts | 199 of 200 requests/s; 2,053 of 2,048 KiB/s |
| Data and backups of every earlier release open whole | `upgrade_matrix.py --modes crash reboot shuffled`, from 7c75350, ae63efc, 855ef70 and 23bc6d2 | Held; see the script's race below |
| A rolling upgrade from 0.3.0 and `unit convert` cost no error | C, also with 87 faults after the upgrade. B over vhost-user. P, by the changelog's steps alone, then `machine add` and `disk fail` | Held |

Left to the tests that [guarantees.md](../docs/guarantees.md) names: stock Linux clients, third-party targets, shared images, libvirt and saved memory, the restore from the archive,
certificates, and the per-host limits. Real QEMUs only migrated once, without a guest system.

## The three failure presets

```sh
fencefs bench --workload WORKLOAD --interface INTERFACE --unit-replicas 2 --unit-engine ring --no-pinning \
    --set hosts=70 --set images=1000 --set working_set_mib=1 --set rate_ops_per_s=5000
```

The events and the 16 units are the presets'. The presets have 220 hosts, 4,000 images and up to 1.5 M requests/s. No run had a violation or an unexpected error.

| Workload | Interface | Saved writes/s | Allocations/min | Aborted commands | Takeovers with every preempt first | Slowest takeover, s |
|---|---|--:|--:|--:|--:|--:|
| `host-death-in-storm` | vhost-user | 4,373 | 8,802 | 0 | 400 | 6.9 |
| | NBD | 4,909 | 9,569 | 0 | 400 | 2.9 |
| `host-pause-with-queued-writes` | vhost-user | 4,882 | 9,478 | 280 | 400 | 7.1 |
| | NBD | 5,045 | 9,754 | 330 | 400 | 7.3 |
| `crash-before-commit` | vhost-user | 573 | 1,571 | 0 | 0 | 8.5 |
| | NBD | 3,425 | 8,731 | 0 | 72 | 11.7 |

The fifth run met the highest load, and did not carry its workload. On 78533d67 it saved 3,804 writes/s at 9,696 allocations a minute, and the first and the fourth passed again.

## Random faults

| Runs | Faults | Verified sectors, millions |
|---|--:|--:|
| C: 12 configurations of up to 200 s, seeds 502-513 | 801 | 207 |
| C: 6 configurations on each later commit, seeds 8805-8810 and 24411-24416 | 344 | 116 |
| B: `random-faults --random-faults 2 --set spare_slots=2` for 120 s, on both interfaces, seeds 11576, 8805 and 24411 | | 20 |
| `test/cluster`, from seed 500,000: 2,001 seeds of `TestSeeds`, `TestSnapshotSeeds`, `TestHealingSeeds` and `TestRebalanceSeeds`, as 12:6:4:1 | | |

None of those seeds failed. They ran on to 10,053, also from 600,000 and 700,000: 5,212 of `TestSeeds`, 2,641 with snapshots, 1,760 with healing and 440 with rebalancing.
They followed main over eight commits, and only 439 ran on the last, d94a59ba. Seven failed, and none with lost or wrong data:

| Seeds | Cause |
|---|---|
| 513004, 513056, 514040 | A [probation of 11 minutes](decisions/slow-disks.md#a-probation-of-11-minutes-after-a-brief-hang). Fixed |
| 515088, 605028 | The check read the two replicas during a write of the archive. Traced for the first; both pass with the corrected check |
| 703006, with snapshots | An abandoned [move of layers](decisions/layered-relocation.md) never ended. Fixed |
| 605047, with snapshots, on a117d28e | A false `ENOSPC` after a full disk. Open, and not traced |

## Reading the code

The tester read the ring engine's append, flush, destaging, read and recovery, record replication and its lineage, key admission, and the healer and its slots. It found no defect.
Random runs do not reach their constants, so one script does, on tmpfs. A pair of 40 TiB holds blocks across 18 TiB, which is past 2^32 blocks and in 288 home files. Its secondary misses
2,000 changes, then a snapshot, then 66 restarts of the primary (a lineage has 64 branches) with 19 interrupted catch-ups (it has 16 stale ranges). After each case it was promoted, and every recorded block was right.

That script showed one cost, which stays. With `--extent-size 1GiB`, a first write takes 5 log entries, and 35 if 32 are in flight. With the default it takes 1.

## What was found

| Finding | Fix |
|---|---|
| The deployment guide's migration failed, because its QEMU had no `-uuid`. It also named the package of 0.3.0 | The guide |
| A disk's `path` such as `/srv/nvme[0-3]`, `/srv/nvme*`, `/srv/a,/srv/b` or `/dev/nvme0n1` became one directory, without an error. So did one with a trailing space | Refused, as is the address 0.0.0.0 |
| `[[Machine]]` beside `[[machine]]` dropped a machine. The decoder ignores case, and starts the list again | Two spellings in one table are refused, in every file |
| A wrong key in a disk's inline table listed the keys of the machine, because the decoder's path omits inline tables | The document is searched |
| Two machines with one address passed unless a pair spanned them | A warning |
| A slot whose disk was not mounted said only `permission denied`. Under systemd it does not start by itself once the disk is mounted, as the manual said | The message, and the manual |

Of 28 generated variants of the example, in other encodings and line ends, each gave the same result or named its cause. The findings came from 90 that were typed by hand.

## False alarms

| Report | Cause |
|---|---|
| B: "a tool opened the image for writing beside a live owner" | The leader dropped the owner's packets for 2.4 s and fenced it as silent, so the tool was a candidate, as documented. It wrote nothing. `bench` now counts that fault for every host |
| B over vhost-user in P: a destination was refused right after its agent's restart | The generator reuses one process and socket name, which the agent refuses after a detach, and it did not know of the restart. The later upgrades ran without migrations |
| C: two errors with a full disk | An agent with a full disk refuses an open. The checker allowed that, but not for its new clones |
| `upgrade_matrix.py`, once: `vm2` was refused for 60 s after a crash | The script changed hosts while the agents were killed. The restarted agent resumed the attachment of its live process, so the disconnect must have been lost, and a tool is refused beside a writer. The script still has that race |

Two runs of 32 replicas at once filled the machine's disk, since each takes up to 11 GB. That stopped them and three cases of the matrix, so the set was repeated with one such run at a time.

## The last repetition

The shorter set ran again on a117d28e, at a load of about 200, with seeds 13571-13576. **It found no violation and no unexpected error, and one hang.** The other 13 of its 14 checks passed:
C's five other configurations, B's three presets, B's random faults on both interfaces, the upgrade over vhost-user, the earlier releases, and the script at the constants.
C's six runs had 264 faults and verified 74 million sectors.

In C's run with all faults (seed 13571), three NBD clients of one host still waited 60 s after the last fault. That fault stopped their agent with `SIGTERM`, deleted its runtime directory, and started it again.
The agent had passed the connections to `keep-connections`, whose socket was in that directory. The next agent could not reach it, and the clients saw no end of their connections, so they did not reconnect.
The new agent's stacks showed the three attachments and no connection. The load played no part: with agent reboots as the only fault, the run hung again after 3 faults.

The known issues listed this as a wait of 10 minutes, but in 0.3.0 those clients reconnected at once. The keeper now has a descriptor of its socket's file, and treats a link count of 0 like the expiry.
It does not look up the path, which goes through the agent's `/proc/self/fd`. Its vhost-user connections have no expiry, and stay open as before.

`TestHandoverEndsConnectionAfterDeletionOfRuntimeDirectory` times out without the fix. With it, that run of agent reboots passed its 11 faults. The whole set was not repeated after the fix.
