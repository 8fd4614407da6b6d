# Refusing a block job whose target is its own source

**Problem.** `drive-mirror` into a migration's destination that had the same image zeroed 64 of 64 MiB, and reported success. The job zeroes its target first. That write took the image from the
running source, which then copied the zeros. With one local file, QEMU's lock refuses the export.

The missing fact is whether the source has stopped. NBD does not show it, so every option judges requests, and the question is which mistake it can make.

| Option | Result |
|---|---|
| Every first write of a destination waits for the source's end | Rejected by reading: it adds management's delay to each handoff, and QEMU writes a qcow2 bitmap before `cont` returns, which management awaits before it ends the source |
| Read vCPU threads or sockets in `/proc`, or libvirt's status file | Rejected: more guesses about a process, and none covers a paused source |
| Acknowledge the zeroing, defer it, and refuse once the source reads | Exact for a raw image, but acknowledged requests would have to survive a crash outside the retention log. Not built |
| Refuse a first modification that zeroes sector 0 | Covers only a raw image with `discard=unmap`, and refuses a guest whose first request after a migration is `mkfs` |
| Recognize the start of a job, wait 5 s for the source's end, and otherwise revoke the destination | The first design, which the next sections describe |
| Refuse on a proof that the source runs, and otherwise let a job's start wait | [The second design](#asking-the-source) |
| **The same, but only for the source's orderly end, and for at most 5 s** | [Chosen](#what-a-second-model-tester-found) |

**What a job's start looks like**, with QEMU 7.2:

| Job | First requests |
|---|---|
| With `discard=unmap` | A zeroing from offset 0. In qcow2 it arrives as a discard of the guest's first cluster, so the agent reads three short parts of the tables. If that frees nothing, as with compressed clusters that share storage, it is a write that clears the cluster's L2 entry |
| Without | A write of the disk's first chunk, with the data that is there. Zeroings of later holes can overtake it, because they need no read. So a first modification of 64 KiB or more that changes nothing is held for 1 s |

The refusal is final, because qcow2 ignores a failed discard and would write its cleared tables at exit.
The same test applies to a second connection of one QEMU, as for a block copy onto the disk itself.

**Measured** with QEMU 7.2 and libvirt 9.0:

| Disk | Result |
|---|---|
| Raw and qcow2 under `virsh migrate --copy-storage-all`, with and without `discard='unmap'` | Refused; the guest keeps running |
| Under `drive-mirror`: raw; qcow2 with equal discard modes, or with a persistent bitmap; compressed qcow2 with `discard=unmap` | Refused; the source stays the writer |
| qcow2 with an internal snapshot; compressed qcow2 without `discard=unmap` | Not recognized. The data is intact, but the source loses the image |
| Sparse qcow2 of 20 GiB, and only the source has `discard=unmap` | Not recognized, and erased |

In the last two rows the first request allocates a qcow2 cluster, as any guest's can. The last section returns to them.
Two wrong guesses: the first version took a discard for the only start in qcow2, and a compressed image of 20 GiB was still erased.
It also required an identical first chunk, and missed 2 jobs of 5 under load, whose guest kept writing a sector there. Most of its sectors now suffice.

**Cost.** A guest whose first modification after a migration erases the start of its disk waits for the source's end, and loses the disk if that takes over 5 s.
If the source is killed within those 5 s and the destination is not, the held zeroing takes effect. An immediate refusal would avoid that, but would hit a guest under libvirt, which ends the source just after the resume.

**Test.** `TestMirrorIntoItsOwnImageIsRefused`, `TestMirrorIntoAnotherImageMigratesTheGuest`, `TestMigratedGuestModifiesItsDiskBesideTheSource` and `TestMigratedGuestErasesItsDiskOnceTheSourceHasEnded` in `test/agent`.

## A model tester's search for exact evidence

It traced both QEMUs' NBD requests (`-trace nbd_send_request`, QEMU 7.2) through a switchover and through a job.

| Candidate | Result |
|---|---|
| The destination's requests | None differ. `nbd-server-add` activates a disk as the switchover does: the same five reads for qcow2, and none for raw |
| The source's requests at a job's start | There are none before the zeroing |
| The source's flush at the switchover | It arrived even from a guest that had never written: one for raw, three for qcow2. So a source that has not flushed since the destination joined has not stopped. But any flush of the guest looks the same, so this could only add to the recognition, with a new callback and a fact that an agent's restart loses. Not built |
| The source's first request after the destination's write | Exact, but the zeroing has been acknowledged by then. With snapshots, a take could keep the old extents until the source ends, and return to them. That would replace the recognition |
| libvirt's hook | Not traced. It gets no flags or list of disks, and has no event between the start of the destination's QEMU and its resume |
| The destination's run state | Only the monitor tells it, and the agent has none |

So the recognition stays, in package `internal/agent/blockjob`. The traces showed what it missed, and two costs for real guests:

| Case | Before | Change |
|---|---|---|
| qcow2 with clusters of 4 KiB | Erased: the write of its table was too short to be inspected | Every first write is inspected |
| qcow2 with its first data at 100 MiB or 1 GiB | Erased: up to four writes allocate a table first | The first 8 modifications of a qcow2 disk are inspected, and a zero flag for the guest's first cluster counts. The wait also covers a source that has yielded |
| qcow2 with an internal snapshot | The job succeeded | Refused likewise |
| A shared image | Erased | It waits for the source of another disk of that QEMU |
| A guest's first request discards a whole raw disk, as `mkfs` does | Refused after 5 s | It passes, because a job sends only zeroings to a raw disk |
| A guest's first request prepares a new qcow2 cluster or table | Held for 1 s, since it changes almost nothing | Only a write of several clusters is held |

The first version of this change lost the disk if the destination's agent restarted after that allocation, because only a destination was guarded. Now each connection of a QEMU with `-incoming` is.
Where a table is allocated first, the destination has taken the image before the refusal, so the data is intact but the source cannot write.
Treating that allocation as a job's start would keep the source, but would refuse any guest whose first write needs a table. By reading, a job can still discard later data first if the disk's first 32 MiB are empty; four such layouts stayed intact.
The tests are in `test/agent/mirror_kinds_test.go`.

## Asking the source

The first design still erased a guest's only disk if that was shared, let sparse and compressed qcow2 jobs take the image, and refused a real guest whose source stayed for 5 s.
The model tester had set the source's flush aside, because a guest's flush looks the same. That was the wrong direction: a flush proves no stop, but its absence proves that there was none.

So the destination samples the source's request counts, which the metrics already kept, at its open, at each read of a qcow2 header, and before its first modification. `blockjob.Watch` has the three proofs.
No format matters to the first, and none can refuse a migrated guest. That rests on `vm_stop_force_state`, which flushes even a paused guest's disks in QEMU 7.2 and in its current source, and on the NBD driver, which sends that flush even with `cache.no-flush`.

| Idea | Result |
|---|---|
| Refuse a source whose last request is no flush | Wrong: qcow2 with lazy refcounts writes its header last, and a backup may read a stopped source. For a raw disk it only causes a wait |
| Use the first proof for every destination | Wrong: a source that migrates into a file or a pipe can stop before the destination opens |
| Only the first proof | A guest that flushes often defeats it, and the destination's qcow2 tables are then outdated too, so both QEMUs would allocate the same cluster. Hence the second proof, repeated after the take |
| Every erasure among the first modifications waits | Rejected: a file system with online discard would stall until its source ends. Only a qcow2 disk with an empty start is treated so |
| libvirt's state file at `started` | Its job has the migration's flags, but we expect no list of disks, and it covers only libvirt. Not built |
| The destination's NBD server, from `/proc` or by connecting | Rejected: it needs `CAP_SYS_PTRACE`, or a probe of sockets that include the migration's |

**The recognition cannot be deleted.** Take a guest whose last request is a flush when a job starts, and a migrated guest that first zeroes its disk while management keeps the source. Both agents see the same requests until the zeroing is answered.
A design must therefore wait for the source's end, or keep the old data. Waiting for every first write would stall each handoff, and deadlock on a qcow2 bitmap. So the recognition now selects what waits, and refuses only a second connection.
Keeping the old data until the source ends would remove the remaining [known issues](../../README.md#known-issues), at the price of a snapshot per migration.

**Results** with QEMU 7.2: seven qcow2 layouts in two discard modes, and a shared raw disk, are refused before the take. With a flush placed just before the job, the qcow2 jobs wait and erase nothing.

**Cost.** The open, the first modification and a qcow2 activation each make one call through the leader to the source's agent; a qcow2 take makes one more.

## What a second model tester found

A test with QEMU 7.2 showed each of these first. They are in `test/agent/mirror_races_test.go`.

| Defect | Fix |
|---|---|
| A job's delayed first write was not refused once the guest had overwritten and flushed that chunk, because it was recognized by its data | It is recognized by its offset. `blockjob.ReadOrder` makes the source answer that read first, so no later chunk overtakes it. That needs no answer from the source, and replaced the comparison of data |
| A waiting zeroing was released when the source was killed | It needs the source's `NBD_CMD_DISC`. QEMU drains a job's requests before it closes a disk |
| The job of an idle guest waited for good | The timeout of 5 s is back. It also bounds the case in which the job's connection breaks and the source then quits |
| A shared image was erased without a common UUID | Any other QEMU then counts as its source |
| A LUKS disk was erased: QEMU writes its zeros as data, behind the header | The inspector reads the payload's offset |
| A migration through a file and `-incoming defer` was refused at its first write, because the source had stopped before the open | Without libvirt the missing flush counts only if the source ran at the open |
| With the timeout, a source that had closed the image still counted while its host was silent | The leader checks that it is attached |

An ordinary migration survived a kill of the leader, the source or either agent, and a cut of the source's host, at the switchover.

| Idea | Result |
|---|---|
| Refuse every erasure beside a source at once | The same losses remain, since a request can arrive after the source's end, and a guest's `mkfs` would fail under libvirt |
| Acknowledge and defer a job's writes, or give the image back at the source's next write | qcow2 flushes between the steps of an allocation, so they must be saved, and the source's cached refcounts are then outdated |
| Report the source's reads and queries of holes, instead of ordering them | Fails if its agent dies meanwhile |
| Record a qcow2 source's first write after the activation in the log | It would close the remaining loss, in which that source's agent dies. It adds a log entry to each downtime. [Built later](#recording-the-sources-write) |

**Cost.** These are medians of 40 migrations of an idle guest with `late-block-activate`, timed around the monitor's `cont` and a `qemu-io` write of 4 KiB, each including about 0.8 ms for the monitor.
Three alternating runs per version shared 32 cores with a load of 65-110, on the storage of `test/agent`, so only large differences count.

| ms | First design (80510e9) | Second design | Now |
|---|---|---|---|
| Raw, first write | 9.9; 6.2; 8.6 | 11.0; 8.6; 9.2 | 9.0; 6.4; 7.7 |
| qcow2, `cont` | 4.2; 3.4; 3.6 | 5.6; 6.5; 5.4 | 5.3; 5.6; 6.2 |
| qcow2, first write | 9.9; 8.3; 10.1 | 28.0; 22.0; 21.0 | 13.4; 10.1; 12.0 |

The last column comes from later runs, beside which the first design took 8.6, 6.4 and 12.4 ms for raw, and 9.7, 7.7 and 16.0 ms for qcow2.
The second design took a qcow2 image with one log entry, and recorded the write with another. Now one does both, and a small write to a raw disk asks nobody. About 2 ms remain at each of qcow2's two steps.
If the source's agent has just died, a step that asks it waits up to `recall_timeout`.

## Recording the source's write

One loss remained. A source wrote after its destination had loaded the qcow2 tables, and its agent then died with the only count of that write. The job's first write replaced the new L1 entry.
`TestMirrorWithOutdatedTablesIsRefusedWithoutTheSourcesAgent` showed it for an image and, which nobody had listed, for a shared one.

| Option | Result |
|---|---|
| Without an answer from the source, the first write waits | A dead agent never reports the source's end, so an ordinary migration loses its disk. Chosen only for shared qcow2 images, which have no attachments |
| The same, only if the guest's first cluster needs an allocation | Still refuses overlays and disks with snapshots |
| The destination's agent compares what QEMU has read with the image | QEMU loads refcount blocks and L2 tables lazily, so that needs a durable record of every read |
| The source's next write revokes the destination | Wrong: QEMU also loads the tables at its open, while the source runs |
| **`RecordTableLoad` recalls the source's write layouts, and its next write marks the destination's tables as outdated** | Chosen. The mark is in the log entry of that write, and the next load clears it |

It costs a recall and a log entry at each load that follows a write of the source: one at the open, and one in the downtime. We have not timed it.
It does not help a source that has flushed and then stays idle: that job's allocation equals a guest's, and still takes the image, with the data intact.

A model tester then tried ordinary migrations. A guest that keeps zeroing the start of its raw or qcow2 disk survived 10 of 10 migrations under libvirt, and a restart of the source's agent around the activation records no write.
A read of a stopped source still makes a first write of 64 KiB wait for that source's end.

## A query of holes overtook the first read

`TestLibvirtCannotCopyStorageIntoTheSameImage` failed once in five runs on a busy machine: the job took the image. QEMU sends the read of the first chunk and the next query of holes
together, and the NBD server started the query's goroutine before it submitted the batch with the read, so `ReadOrder` had nothing to wait for. The zeroing of a hole then reached the
destination first, and passed if the guest had just flushed. That ended the inspection, so the job's copy could replace a later write of the guest.

The server now submits its batch before it starts a query. With 60 ms of delay injected before that read, the job passed in 7 of 24 runs without the change, and in none of 24 with it.
Making every large first write wait once the source has read its first chunk would also cover it, but would delay or refuse more real guests.
