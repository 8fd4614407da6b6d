#!/usr/bin/python3
"""A restore with --old-replica names no image if the archive lacks the unit's last flushes, although an image loses saved writes.

Steps: the disk of an unmirrored unit is copied. A guest saves an overwrite, and the servers are lost at once. The unit returns on the copy,
and the metadata is restored with --old-replica.
Expected: the restore says that the image may lack writes. --control waits until the archive has the unit's flush counter.
"""
import subprocess
import time

import nbd
from cluster import BINARY, MIB, Cluster, read_with_timeout
from disaster import describe_read, destroy_node, revert_snapshot, take_snapshot
from load import run_main


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=2", "--hosts=1", "--unit-size=256MiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        cluster.run_command("image", "relocate", "vm", "--to=unit0")
        handle = cluster.connect_export("host0", "vm")
        handle.pwrite(b"A" * MIB, 0, nbd.CMD_FLAG_FUA)
        time.sleep(12)  # The leader's own writes to the unit end.
        take_snapshot(cluster, "unit0")
        handle.pwrite(saved_data := b"B" * MIB, 0, nbd.CMD_FLAG_FUA)
        if is_control:
            time.sleep(3)
            cluster.run_command("image", "create", "marker", "--size=1MiB")
        destroy_node(cluster, "server0")
        cluster.stop_node("unit0")
        revert_snapshot(cluster, "unit0", includes_memory=False)
        cluster.start_listening_unit("unit0")
        output = subprocess.check_output([BINARY, "server", "restore", "--config", cluster.nodes["server0"]["config"], "--old-replica=unit0"], text=True)
        print(output)
        cluster.start_node("server0")
        assert cluster.wait_for_health()
        status, data = read_with_timeout(cluster.connect_export("host0", "vm//readonly"), MIB, 0, 30)
        print("read:", describe_read(status, data, saved_data))
        return status == "ok" and data != saved_data and '"vm"' not in output


run_main(main)
