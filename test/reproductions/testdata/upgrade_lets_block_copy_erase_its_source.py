#!/usr/bin/python3
"""After an upgrade from 0.4.0, a block copy of a disk onto itself is not refused until the guest's next request. It erases the image.

Steps: an idle guest has a raw data disk over NBD, with reconnect-delay and 32 MiB of data, on release 0.4.0. Every node is upgraded with SIGTERM.
Run blockdev-add for the same export, and blockdev-mirror from the disk onto it.
Expected: the job fails, and erases nothing. --control lets the guest read once after the upgrade. --release=PATH names a binary of 0.4.0.
"""
import os
from pathlib import Path

import cluster as cluster_module
from cluster import BINARY, MIB, wait_until
from earlier_release import find_release, restart_with_binary
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main

DATA_SIZE = 32 * MIB


def is_reproduced() -> bool:
    cluster_module.BINARY = find_release("d11f8d10")
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        data, path = os.urandom(DATA_SIZE), Path(cluster.directory) / "disk.raw"
        path.write_bytes(data)
        cluster.run_command("image", "import", "--raw", str(path), "vm1")
        socket_path = cluster.attach_image("host0", "vm1", "--nbd")
        machine = Machine(cluster, format_nbd_disk(socket_path))
        cluster_module.BINARY = BINARY
        restart_with_binary(cluster, BINARY)
        assert cluster.wait_for_health() and cluster.attach_image("host0", "vm1", "--nbd") == socket_path
        if IS_CONTROL:
            machine.run_script("dd if=/dev/vda of=/dev/null count=1 iflag=direct")

        machine.execute_command("blockdev-add", {"driver": "raw", "node-name": "target", "discard": "unmap", "file": {
            "driver": "nbd", "reconnect-delay": 600, "server": {"type": "unix", "path": socket_path}}})
        machine.execute_command("blockdev-mirror", {"job-id": "copy", "device": "disk0", "target": "target", "sync": "full", "auto-dismiss": False})
        assert wait_until(lambda: machine.execute_command("query-jobs")[0]["status"] in ("ready", "concluded"), 60)
        job = machine.execute_command("query-jobs")[0]
        print(f"job: {job['status']}, error: {job.get('error')}")
        machine.process.terminate()
        machine.process.wait()
        cluster.run_command("image", "export", "vm1", str(path), "--overwrite", "--allow-writes")
        exported = path.read_bytes()
        lost_count = sum(exported[offset:offset + MIB] != data[offset:offset + MIB] for offset in range(0, DATA_SIZE, MIB))
        print(f"{lost_count} of {DATA_SIZE // MIB} MiB have changed; all zeros: {not any(exported)}")
        return lost_count > 0


run_main(is_reproduced)
