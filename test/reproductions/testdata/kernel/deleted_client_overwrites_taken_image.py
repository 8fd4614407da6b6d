#!/usr/bin/python3
"""A Linux host whose whole client was deleted writes an image that it has lost.

Steps: a host has a dirty page in "taken" and in "kept", and is paused. It is removed and added again, which deletes its client.
A guest writes "taken" and ends. The host continues, syncs both old descriptors, and then opens "taken" again.
Expected: only the sync of "taken" fails, the guest's data stays, and the new open can write. With --control, the host is not removed.
"""
import nbd
from lab import *


def connect_export(export_name):
    disk = nbd.NBD()
    disk.connect_uri(f"nbd+unix:///{export_name}?socket=/run/fencefs/nbd.sock")
    return disk


with Lab(f"deleted_client_{os.getpid()}", mirrored=False) as lab:
    for name in ("taken", "kept"):
        lab.admin(f"image create {name} --size 4M")
    guest = Guest(lab, 0).boot().attach(False, "vers=4.2,nconnect=3")
    host = Application(guest)
    host.call("fds = [os.open('/mnt/' + name, os.O_RDWR) for name in ('taken', 'kept')]; [os.pwrite(fd, b'o' * 4096, 0) for fd in fds]")
    guest.send_signal(signal.SIGSTOP)
    if "--control" not in sys.argv:
        lab.admin("host remove hv0")
        lab.admin(f"host add hv0 --address {guest.address}")
    disk = connect_export("taken//guest1")
    disk.pwrite(b"N" * 4096, 0)
    disk.flush()
    disk.shutdown()
    guest.send_signal(signal.SIGCONT)
    results = [host.call(f"os.fsync(fds[{index}])") for index in range(2)]
    host.call("os.close(fds[0])")
    reopened = host.call("fd = os.open('/mnt/taken', os.O_RDWR); os.pwrite(fd, b'r' * 4096, 4096), os.fsync(fd), os.pread(fd, 1, 0)")
    contents = [bytes(connect_export(f"{name}//readonly").pread(1, 0)) for name in ("taken", "kept")]
    print(guest.get_operation_counts())
    report(results[0] is None or results[1] is not None or reopened != (4096, None, b"N") or contents != [b"N", b"o"], f"{results}, {reopened}, {contents}")
