# Switching snapshots on

**Problem.** Snapshots had two known losses, no test with a booted guest, and no figure from a quiet machine. A model that had not written them took them through their gate.

## A reused name

`rbd diff v1` names its base only by name. A source that took the base again under that name made `import-diff` build a wrong image.

| Option | Result |
|---|---|
| The source remembers every name, and refuses a reused one as a base | It forbids a rotation by weekdays, grows without bound, and misses an image that is replaced as a whole. Not built |
| An id in zero records of length 0 | Their offsets would be out of order, which a tool that merges streams may refuse. Not built |
| An id after the end record | It arrives after the image has been changed. Not built |
| **An id as the name of a further `t` record** | Chosen. Debian's `rbd` keeps the last name, and creates no snapshot for an empty one; the test runs both cases |

The id is a hash of the history and the file id, so no command carries a random number. An imported snapshot takes the stream's id, so a chain continues from a restored copy.
A base from a full copy has another id, and needs `--trust-base` once. A restore renews the id of each snapshot that it may have changed.

## A restore without the archive

The restore took every layer that the backup lacks for garbage. A row says nothing of the kind, so each later row below the newest now becomes a snapshot, and each unknown file under a known layer a clone.
A layer that was deleted but not yet merged returns too, which costs space and no data. Names, sizes and later extents were only in the metadata.

An image that was plain at the backup, and then got a snapshot and moved, was listed as keeping its writes. It is now named as moved.
Following the move needs the target's addresses, which only the archive has. A plain image has the same limit, so it is in the fault model.

## Costs

| Change | Before | After |
|---|---|---|
| A new page is written once, with its first change | 5 blocks for a lone write; 4 in a region that has a directory. 3.53 bytes for each byte at 0.2% changed | 4 and 3 blocks; 3.19. No gain from 2% on, where a second write changes the page anyway |
| COPY CHANGES for a layer that gets no writes | Deleting the older of two snapshots of 8 GiB with 32 changed blocks added 9,984 KiB to the pool, and a directory for each region | It frees 128 KiB |
| A sweep begins with the template's extents and the unzeroed free space | Up to 2,560 steps for each layer that leaves a unit of 10 TiB | One step for each 4 GiB of those ranges. It is counted, not timed |

The unit could have chosen between the two copies by whether the layer has a child. A stray row would then have lost a head's writes when its image becomes plain, so the leader says which it wants.
A new directory cannot be written with its slot: it has a fixed address, so a lost transaction would leave it pointing to a free block.

## Speed against the targets

[The manual](../../docs/snapshots.md#speed) has the figures. The run with 4,000 images precedes the three changes above.

| Target | Result |
|---|---|
| 4,000 snapshots in 5 minutes, at 80% of the rate | Met, in 20 s. The rate was fixed at 200,000 writes/s, and not derived from a search. The units' CPU per write rose from 34 to 38-42 µs |
| No pause of 100 ms | Met on a small cluster, with 25 ms, and [at full size](#the-pause) with 40,000 writes/s. Not shown with 200,000: with 220 agents and 32 replicas on 32 cores, the slowest write exceeds that without snapshots too. The run of 2.9 s lost a third of its cores to the hypervisor; that this caused it is not proven |
| 80% of the rate of random writes | At the limit, in runs of 4 s over 2 GiB instead of 60 s over 8 GiB. `BenchmarkRandomWrites` on tmpfs has 1.7 µs plain and 2.1-2.3 from a snapshot |
| Reads within 10% at 1 and 100 snapshots | Met with cached pages: 0.53-0.62 and 0.59-0.63 µs. Missed with an evicted region: 3.7-3.8 against 4.2, 4.9 and 11.6 µs |
| 500 clones in 10 s; a rollback of 80 GiB in 5 s | Met |
| An image without snapshots is no slower | Not timed. The switch was only in the leader, so removing it changed no I/O path |

## Tests

- `TestGuestIsClonedBackedUpAndRolledBackUnderKills` passed on both interfaces at its first run, with the ring engine. It showed that a snapshot failed just after the election of a leader, which now waits for its units.
- A killed `import-diff` stayed the holder of its image for good, so the documented script failed every night after it. A rollback now ends that attachment once its lease has expired.
- A one-time run saved a counter alternately on four NBD disks, on two ring pairs on tmpfs, through 1,000 group snapshots and 900 group deletions. The agent was killed 20 times, the leader 15 and a primary 21.
  Every block of every snapshot matched one value of the counter between the command's start and end, and the 100 kept ones still did at the end. Seven commands met a unit's failover and were repeated.
- 10,000 random crashes of the engine (`-seeds 250`) match the reference with both new changes.
- Ten one-time runs restored a backup without an archive after 14 random operations. Every image, snapshot and clone was there with its bytes, beside up to two deleted ones.

## A second test

Another model tester removed each fix above. The tests of the content ids, the recovery, the renewal, the killed import, the page, COPY CHANGES and the sweep failed as they should.
Three removals passed the coordinator's tests, and now have their own: a head that copies only its changes, a snapshot that copies everything, and the wait for a new leader.

- A snapshot failed during the failover of a primary. Waiting for the metadata cannot help, since the unit stays ready there. So a snapshot, clone or rollback now repeats its attempt while its units are in service, which replaces the wait for a new leader.
- A rollback that ended the attachment of an import between its last sync and its snapshot would have given that snapshot the older data, with the stream's content id. The request now names the attachment.
  This was found by reading; an import that is paused any earlier fails at its sync.
- The manual's nightly script ran as printed for seven nights beside a verifying guest. Each met a kill: of the leader, the agent, a primary, or four times a primary with its disk, which a free slot replaced. Every backup equalled its snapshot.

### The pause

With 4,000 images, 40,000 writes/s and 13 snapshots a second for 20 s, the slowest write took 19-33 ms and the slowest flush 54-91 ms. That was a quiet VM, with tmpfs.

We suspected a timer behind the pause of 2.9 s, such as the repetition of a recall after 1 s. The virtual clock shows none: 12 writers on 6 images saved their writes through 24 snapshots, or 72 without a delay.

| Random delay of each message | Slowest saved write without snapshots | With snapshots |
|---|---|---|
| None | 1.8 ms | 8.5 ms |
| Up to 2 ms on all links | 8 ms | 45 ms |
| Up to 20 ms on all links | 68 ms | 511 ms |
| Up to 100 ms between the servers only | 1.8 ms | 1,353 ms |

The return of the layout, the confirmation of the leader's session, the snapshot and the new layouts each wait for a quorum, one after the other.
So servers that lack CPU or have a slow disk pause a guest for seconds, and only at its snapshot. That fits the run that lost a third of its cores, but that run has no record of its commits.
Granting the new layout in the snapshot's own entry would save the last of those rounds. It is not built.

An image without snapshots is still not timed. On a unit, its read or write passes one comparison of its address, and never enters the layers.
