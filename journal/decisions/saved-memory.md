# Admitting saved memory on exact evidence

## Problem

Release 0.3.0 dated a save. It read QEMU's command line for files, told a log from a save by counting spaces, decoded the real-time clock in the device state, and compared
file times with the times of the guest's run. That took about 800 lines, and each fix had exposed another case: three scripts still admitted an outdated or foreign save,
and ten variants refused a current one. The agent inferred a fact that nobody had recorded.

## Options

| Option | Result |
|---|---|
| More rules about times | Rejected: a copy can have any time |
| A token in the migration stream, through QEMU's `dbus-vmstate` | Exact in a prototype. But it needs an argument and a bus process for every guest, QEMU ignores a failure of its `Save`, and qcow2 writes afterwards. Too many new ways to fail a live migration |
| Refuse every NBD restore | Safe, but a host's reboot would need a command for each guest |
| **Ring fingerprints, a record of each managed save, and an explicit permission for the rest** | Chosen. `virsh save` and `virsh restore` over NBD now need `image allow-restore` |

## Decisions within it

**The agent decides, and the servers only keep facts.** `GET_EVIDENCE` is a query, so it works at cluster version 6, which lasts until the last agent is upgraded. There the last writer and the
stamp of the last shrink stand in for the generation. The agent decides before the open, so that a refusal takes nothing, and again after it, when nobody else can write.

**A view is recorded at the open, not at the guest's end.** At a site's shutdown the servers may stop before the agent has asked them. An image is unchanged if it has the generation of the open,
or one that the guest's own attachment has started. That needs no call at the end, and `virsh start` does not wait for its predecessor's detach.

**The permission is replicated, and a write ends it.** The command recalls the write layouts, so a guest that continues after its save ends the permission too. A permission in the leader's memory
would have worked at version 6, but would vanish at an election.

**The servers record each guest's disks.** A list on the writable image cannot protect a guest whose only disk is shared, and a list on the shared file is deleted with it, which is the very case.
A row changes only when a disk does, so a migration adds no log entry.

**A silent member is no source.** Without the hook, a QEMU with `-incoming defer` joined a member on a crashed host, whatever it then loaded. A source whose agent is silent cannot finish a migration anyway.

**A restored guest cannot migrate before it has resumed.** Its rings are unchecked until then, and its destination would admit new ones. Passing that state along with the fingerprint would have
broken migrations to agents of 0.3.0.

**The hook hashes the save.** An inode survives `cp old.save vm.save`. The definition is left out, because `virsh managedsave-edit` rewrites it.

## What we got wrong

- The first rule recorded whatever managed save existed at a domain's release. libvirt keeps that file across an incoming migration or a `virsh restore`, so an old save would have got the views of a later run.
  The hook now reports the file at `started` too, and only a different one counts. For a guest that was started under 0.3.0, a restart of libvirt supplies that report.
- The property test found that a managed save passed with a replaced read-only disk: a boot without a write had recorded the new file, and the rule fell back on that record. A managed save's own list is now binding.
- An overwrite through the leader needs no log entry unless it changes the ownership. A guest takes its image at the open, so such a write would not have raised the generation.
- Without the hook, the order of QEMU's opens decided: an unused image passed as the target of a storage migration, although the next disk showed that the memory was saved. Such a disk is now pending until the phase is known.
- A managed save with another generation fell back on the ring fingerprint. That refused it only at the resume, when libvirt had deleted the save. A run of a rolling upgrade with real libvirt showed it.
- A stop with new rings matched every save with new rings. Those now identify nothing.

## What a model tester found

It ran real libvirt with two hosts, three servers and a guest with four disks, over NBD and over vhost-user. The agent had the user, capability and read-only mounts of its service, set up by hand and not by systemd.
Migrations, managed saves, failed starts and permitted restores met kills of the leader, the agent and libvirtd, and reboots with a new boot id. That refused no current memory and admitted no older save.
Reading the rule found these, and a test with a real QEMU showed each:

| Defect | Fix |
|---|---|
| A shared disk passed because the guest's row named a writable disk. The row is a union over runs, so a save without that disk passed with no evidence, and wrote | The shared disk serves only reads until a writable disk of the same memory has passed |
| A live migration did not compare read-only disks, so a guest silently got the new image of a replaced base | The recorded identity binds migrations too |
| libvirt calls the `restore` and `migrate` hooks before it locks the domain. A restore took a concurrent migration's announcement, and joined the running guest | The `start` hook, which runs under the lock, looks for the open save |
| A vhost-user disk that had refused the rings of a `loadvm` served again after a reset of the device, which a wake-up has too | The refusal is final |
| A restore with other evidence left a shared disk's permission in force, for any later save | The next restore uses it up |
| Without the hook, any owner's open of a shared disk counted as a migration's source | The leader asks the hosts that have it open for a live process with that UUID. A UUID in the open's record would have admitted a save beside the open of a crashed host |
| Without the hook, any memory passed over NBD on an image that no guest had opened | Refused. A first storage migration now needs `NAME//incoming`, as a repeated one did. Admitting only never-written images would still show a guest a blank disk, and refuse a formatted qcow2 target |

Refusing a vhost-user disk that `device_add` adds on an unused image left a migrated guest no way to get its first one, so that still admits new rings. So does a running QEMU after `loadvm`, which looks like a reset.

Another case stays open: a file that is put into the directory of managed saves while its domain runs. libvirt has closed its save before any hook runs, and passes neither a path nor a reason.
Its log has the reason, but `virsh save` to another path gives the same one, and a file's times say nothing about its memory.

## The last four cases

| Case | Outcome |
|---|---|
| A placed managed save | A trace of every hook call showed that libvirt's state file still exists at `stopped`, with the job `save`. Only then is a save recorded. `virsh save` to another path gave the same calls and state, so that remainder is a known issue. It is not in the fault model, because the file's change time against the job's start would tell them apart, although only by a clock, and so would a watch on the directory, which the agent may not read |
| `device_add` | Refused after all. `image allow-restore` was no way out beside a pending read-only disk, so the socket of `attach --incoming` now needs no handoff on an image without a guest |
| `loadvm` without rings | In the fault model: it equals a reboot |
| A shared disk before version 7 | In the fault model: it equals a migration from an agent of 0.3.0 |

**Clocks.** No admission depends on one. The agent's remaining timeouts end in a refusal (the hook's 30 s), in the answer that a user is live (500 ms), or in a reconnection (2 s).
`reportOrder` compares readings of the host's monotonic clock, but only as sequence numbers of hook calls.

## Who wrote the managed save

The remainder above needed a fact that tells `virsh managedsave` from `virsh save` beside a placed file. These were judged by reading, except the last:

| Option | Result |
|---|---|
| A name of the run in the save | Its header has the inactive definition, without the domain's id, and no hook can add to the definition of a boot |
| Ask libvirt whether it has a managed save | A hook runs under the domain's lock, and a later query races with the next start |
| Find libvirt's I/O helper at QEMU's last flush | It scans `/proc` on the I/O path, and a vhost-user guest sends no flush |
| Remember the digests of earlier saves | Misses saves to other paths, and those of other hosts |
| inotify | It names no process, so `cp` equals libvirt |
| fanotify in the agent | It needs `CAP_SYS_ADMIN`, and each restart of the agent would refuse every guest's next save |
| A fanotify queue that only the hook reads | Unread events keep deleted saves allocated, unless they carry file handles, which not every file system has |
| **One process per host that reads fanotify's events** | Chosen |

It hashes a save when libvirt's own pid has modified it during a save job. `virsh save-image-define` also writes with that pid, but reads the file first. A memory snapshot has another job.
If the process has missed a domain's start, that save is refused. It replaced the digest that the agent kept from each domain's start, but the agent's packages grew by about 150 lines.
`TestPlacedManagedSaveIsRefusedAfterASaveToAnotherPath` replaced the script.

That version read the file and the job after the event. With the process stopped from a snapshot into that path until a later `virsh save`, a model tester had the snapshot started (`TestFrozenWatchRecordsOnlyACurrentManagedSave`).

| Option | Result |
|---|---|
| Permission events, which block libvirt until the job has been read | A stopped process would hang every save and start of the host |
| Refuse a save whose events were read late | Only a clock says what is late |
| **Watch libvirt's state files in the same queue** | Chosen. Each version is a new inode, and its event keeps that open, so the job of each write is known at any later time |

The kernel merges an event into an unread one of the same file and process. That only moves a write earlier, possibly out of its job, which gives a refusal.
Reading found two more breaks. A copy over the save, before the process had hashed it, was recorded: a second writer beside libvirt's I/O helper now refuses it, and the test has that case.
The digest of a save that failed after its header was complete outlasted its job, and an event that the kernel could not deliver was ignored. Both now end the record; neither has a test.

## Size

We expected the agent to shrink, and it did not: this change added about 100 lines to it. The state machine and the records of guests and managed saves are as long as the dating was, and about 35 lines read the records of 0.3.0.

## What remains of the old rule

The state machine keeps the times, to replay old logs. Four procedures still serve agents of 0.3.0, which would otherwise admit every save. Those agents are refused from version 7.
