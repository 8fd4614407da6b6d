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
| **Recognize the start of a job, wait 5 s for the source's end, and otherwise revoke the destination** | Chosen |

**What a job's start looks like**, with QEMU 7.2:

| Job | First requests |
|---|---|
| With `discard=unmap` | A zeroing from offset 0. In qcow2 it arrives as a discard of the guest's first cluster, so the agent reads three short parts of the tables. If that frees nothing, as with compressed clusters that share storage, it is a write that clears the cluster's L2 entry |
| Without | A write of the disk's first chunk, with the data that is there. Zeroings of later holes can overtake it, because they need no read. So a first modification of 64 KiB or more that changes nothing is held for 1 s |

A first write below 64 KiB passes without a read. The refusal is final, because qcow2 ignores a failed discard and would write its cleared tables at exit.
The same test applies to a second connection of one QEMU, as for a block copy onto the disk itself.

**Measured** with QEMU 7.2 and libvirt 9.0:

| Disk | Result |
|---|---|
| Raw and qcow2 under `virsh migrate --copy-storage-all`, with and without `discard='unmap'` | Refused; the guest keeps running |
| Under `drive-mirror`: raw; qcow2 with equal discard modes, or with a persistent bitmap; compressed qcow2 with `discard=unmap` | Refused; the source stays the writer |
| qcow2 with an internal snapshot; compressed qcow2 without `discard=unmap` | Not recognized. The data is intact, but the source loses the image |
| Sparse qcow2 of 20 GiB, and only the source has `discard=unmap` | Not recognized, and erased |

In the last two rows the first request allocates a qcow2 cluster, as any guest's can. They are known issues, and so is a shared image, for which the servers know no source.
Two wrong guesses: the first version took a discard for the only start in qcow2, and a compressed image of 20 GiB was still erased.
It also required an identical first chunk, and missed 2 jobs of 5 under load, whose guest kept writing a sector there. Most of its sectors now suffice.

**Cost.** A guest whose first modification after a migration erases the start of its disk waits for the source's end, and loses the disk if that takes over 5 s.
If the source is killed within those 5 s and the destination is not, the held zeroing takes effect. An immediate refusal would avoid that, but would hit a guest under libvirt, which ends the source just after the resume.

**Test.** `TestMirrorIntoItsOwnImageIsRefused`, `TestMirrorIntoAnotherImageMigratesTheGuest`, `TestMigratedGuestModifiesItsDiskBesideTheSource` and `TestMigratedGuestErasesItsDiskOnceTheSourceHasEnded` in `test/agent`.
