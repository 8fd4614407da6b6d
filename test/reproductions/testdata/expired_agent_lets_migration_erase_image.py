#!/usr/bin/python3
"""While the source's agent has been down for over 2 minutes, a storage migration into the guest's own image is not refused, and erases it.

Steps: a guest on host0 has an idle --shared image with 32 MiB of data over NBD. Kill the agent, and wait for 130 s, which exceeds idle_fence_timeout.
Start a declared destination on host1 with the same -uuid and image, export its disk, and mirror the source's disk into that, as 'virsh migrate --copy-storage-all' does.
Expected: the job erases nothing, because the source is still a recorded user. --control waits for 15 s. --unshared uses an image that is not shared.
"""
import os
import sys
import time

from cluster import MIB, wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main

DATA_SIZE = 32 * MIB


def format_disks(cluster: GuestCluster, host: str, *options: str) -> list[str]:
    return [argument for index, image in enumerate(("system", "data")) for argument in format_nbd_disk(cluster.attach_image(host, image, "--nbd", *options), index)]


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "2") as cluster:
        data = os.urandom(DATA_SIZE)
        cluster.run_command("image", "create", "system", "--size", "8MiB")
        cluster.run_command("image", "create", "data", "--size", str(DATA_SIZE), *([] if "--unshared" in sys.argv else ["--shared"]))
        handle = cluster.connect_export("host1", "data")
        for offset in range(0, DATA_SIZE, MIB):
            handle.pwrite(data[offset:offset + MIB], offset)
        handle.shutdown()
        source = Machine(cluster, format_disks(cluster, "host0"))
        cluster.stop_node("host0")
        time.sleep(15 if IS_CONTROL else 130)

        destination = Machine(cluster, format_disks(cluster, "host1", "--incoming"), is_incoming=True)
        export_path = f"{cluster.directory}/export.sock"
        destination.execute_command("nbd-server-start", {"addr": {"type": "unix", "data": {"path": export_path}}})
        destination.execute_command("block-export-add", {"type": "nbd", "id": "export", "node-name": "disk1", "writable": True})
        source.execute_command("blockdev-add", {"driver": "nbd", "node-name": "target", "discard": "unmap", "export": "disk1", "server": {"type": "unix", "path": export_path}})
        source.execute_command("blockdev-mirror", {"job-id": "copy", "device": "disk1", "target": "target", "sync": "full", "auto-dismiss": False})
        wait_until(lambda: source.execute_command("query-jobs")[0]["status"] in ("ready", "concluded"), 20)
        job = source.execute_command("query-jobs")[0]
        print(f"job: {job['status']}, error: {job.get('error')}")

        reader = cluster.connect_export("host1", "data//readonly")
        parts = [reader.pread(MIB, offset) for offset in range(0, DATA_SIZE, MIB)]
        lost_count = sum(part != data[index * MIB:(index + 1) * MIB] for index, part in enumerate(parts))
        print(f"{lost_count} of {len(parts)} MiB have changed; all zeros: {not any(map(any, parts))}")
        return lost_count > 0


run_main(is_reproduced)
