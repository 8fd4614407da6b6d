#!/usr/bin/python3
"""A unit that restarts within 5 s of the removal of its last layer keeps the space of its pool, so its file system stays full.

Steps: a guest overwrites 100 MiB after a snapshot. The operator deletes the snapshot, and restarts the unit as soon as it has no layer.
The unit's timer can release the space first, so this is tried up to three times.
Expected: within 20 s the file system has its former free space. --control restarts the unit 12 s later.
"""
import signal
import time

from cluster import MIB, wait_until
from go_client import run_main
from snapshot_cluster import SnapshotCluster

IMAGE_SIZE = 100 * MIB
# It covers the log, the tables and the journal of the layers.
MAX_OVERHEAD = 80 * MIB


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB", mounts={"unit0": "380M"}) as cluster:
        cluster.run_command("image", "create", "vm", f"--size={IMAGE_SIZE}")
        expected_bytes = cluster.get_free_disk_bytes("unit0") - IMAGE_SIZE
        cluster.write_image("vm", b"a" * IMAGE_SIZE)
        for _ in range(3):
            cluster.run_command("snapshot", "create", "vm@nightly")
            cluster.write_image("vm", b"b" * IMAGE_SIZE)
            cluster.run_command("snapshot", "delete", "vm@nightly")
            assert cluster.wait_for_layer_count("unit0", 0, 120)
            time.sleep(12 if is_control else 0.3)
            cluster.stop_node("unit0", signal.SIGTERM)
            cluster.start_node("unit0")
            assert cluster.wait_for_health()
            has_returned = wait_until(lambda: cluster.get_free_disk_bytes("unit0") > expected_bytes - MAX_OVERHEAD, 20)
            print(f"free space: {cluster.get_free_disk_bytes('unit0') // MIB} MiB of {expected_bytes // MIB} MiB")
            if not has_returned:
                print(cluster.run_command("status", check=False))
                return True
        return False


run_main(main)
