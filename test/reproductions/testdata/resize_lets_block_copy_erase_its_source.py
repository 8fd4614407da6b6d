#!/usr/bin/python3
"""After 'image resize', a block copy of an idle NBD disk onto itself is not refused, and erases the image.

Steps: a QEMU has a raw disk over NBD, with reconnect-delay and 8 MiB of data. Grow the image, so that the agent ends the connection.
QEMU reconnects only at its next request. Run blockdev-add for the same export, and blockdev-mirror from the disk onto it.
Expected: the job fails with "Operation not permitted", and erases nothing. --control does not resize the image.
"""
import os
from pathlib import Path

from cluster import MIB, wait_until
from guests import IS_CONTROL, GuestCluster, run_main
from paused_machines import PausedMachine

DATA_SIZE = 8 * MIB


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        data, path = os.urandom(DATA_SIZE), Path(cluster.directory) / "disk.raw"
        path.write_bytes(data)
        cluster.run_command("image", "import", "--raw", str(path), "disk")
        machine = PausedMachine(cluster, "host0")
        if not IS_CONTROL:
            cluster.run_command("image", "resize", "disk", "--size", "16MiB")
            assert wait_until(lambda: "making an NBD client reconnect" in cluster.read_log("host0", 100), 90)
        machine.execute_command("blockdev-add", {"driver": "raw", "node-name": "target", "discard": "unmap", "size": DATA_SIZE, "file": {
            "driver": "nbd", "server": {"type": "unix", "path": cluster.attach_image("host0", "disk", "--nbd")}}})
        machine.execute_command("blockdev-mirror", {"job-id": "copy", "device": "disk0", "target": "target", "sync": "full", "auto-dismiss": False})
        assert wait_until(lambda: machine.execute_command("query-jobs")[0]["status"] in ("ready", "concluded"), 60)
        job = machine.execute_command("query-jobs")[0]
        machine.process.terminate()
        machine.process.wait()
        cluster.run_command("image", "export", "disk", str(path), "--overwrite", "--allow-writes")
        exported = path.read_bytes()[:DATA_SIZE]
        print(f"job: {job['status']}, error: {job.get('error')}; the image is intact: {exported == data}, all zeros: {not any(exported)}")
        return exported != data


run_main(is_reproduced)
