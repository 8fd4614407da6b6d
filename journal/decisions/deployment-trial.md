# Following the deployment guide

Local clusters share one machine and one configuration directory, so they hide faults that only an installation
has. We followed `docs/deployment.md` and `docs/operations.md` on eight virtual machines with one or two cores and
ext4 disks: three servers, two machines with two mirrored pairs, two hosts and a workstation. The guest was Linux 6.1
under QEMU's software emulation, with its ext4 root on the image. It wrote and fsynced 256 KiB files in a loop, and
verified them from disk after every 20.

Those machines had no running systemd, so each unit file's `ExecStart` was run as the user `fencefs`. The first
`fencefs init` ran on the build machine.

## What the first attempts found

| Symptom | Cause | Change |
|---|---|---|
| Both agents had no server for 100 s | A server added with `server add` became the leader, and clients tried only their configured addresses. The test that replaced a leader had passed without covering this | Clients follow the leader's address and learn the member list. `TestClientsFollowALeaderThatWasAddedLater` forces the case |
| The guest got I/O errors after a migration | Our script started the destination QEMU 54 ms before the source. Its attachment was the older one, so the source's first write barred it, as safety rule 8 requires | The guide states the order |
| The first boot logged a takeover "from admin" | An import is a write by the administrator. `image pin` would have pinned the image to that identity | An import leaves the image with no host |

## The final run

Import, resize, boot, live migration, replacement of the leader by a new server, drain and removal of the image's
unit, and restarts of both followers, the agent and both replicas. The guest saw no I/O error, and all 86
verifications passed; the longest took 5.0 s, against about 2 s undisturbed. `fencefs check` passed.

| Step | Time |
|---|---|
| Takeover of the image at the migration | 7 ms |
| Election after removing the leader | 0.83 s |
| `unit drain` of 32 MiB, under the guest's writes | 1.5 s |
| Fence of the restarted agent's old key | 13 ms |

## systemd

The unit files were tried separately, with eight nodes in one emulated Debian 12 machine. `systemctl enable --now`
formed the cluster, only a member of the group `fencefs` could open the NBD socket, an unflushed write survived
SIGKILL of the agent, and the data was intact after `systemctl restart` of every node. One `apt remove` had not
finished when the emulator's time limit ended that run. We did not find the cause; `dpkg -r` in a second run stopped
all eight nodes in 4.5 s.
