#!/usr/bin/python3
"""A rollback on a full disk needs more map pages than the spare area of the layers has space for.

Steps: a guest writes 4 KiB to each extent of 8 GiB between the snapshots "a" and "b". Another file fills the unit's file system, and the
first writes of a second image take what the unit has reserved. The operator runs 'snapshot rollback --force vm@a'.
Expected: the image has the data of snapshot "a" within 30 s. With --delete the operator deletes "b" meanwhile. --control leaves the disk as it is.
"""
import subprocess
import sys

from cluster import GIB, MIB, read_with_timeout
from go_client import run_main
from snapshot_cluster import SnapshotCluster, write_until_full

IMAGE_SIZE, EXTENT_SIZE = 8 * GIB, 4 * MIB


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=16GiB", mounts={"unit0": "400M"}) as cluster:
        for name in ("vm", "other"):
            cluster.run_command("image", "create", name, f"--size={IMAGE_SIZE}")
        cluster.write_image("vm", b"a" * 4096)
        cluster.run_command("snapshot", "create", "vm@a")
        guest = cluster.connect_export("host0", "vm")
        for offset in range(0, IMAGE_SIZE, EXTENT_SIZE):
            guest.pwrite(b"b" * 4096, offset)
        guest.flush()
        guest.shutdown()
        cluster.run_command("snapshot", "create", "vm@b")
        if not is_control:
            subprocess.run(["dd", "if=/dev/zero", f"of={cluster.nodes['unit0']['data_directory']}/filler", "bs=1M", "conv=fsync"], stderr=subprocess.DEVNULL)
            if write_until_full(cluster.connect_export("host0", "other"), range(0, IMAGE_SIZE, MIB)) is None:
                raise RuntimeError("the file system of unit0 has not filled")
        print("rollback:", cluster.run_command("snapshot", "rollback", "--force", "vm@a", check=False).strip())
        if "--delete" in sys.argv:
            cluster.run_command("snapshot", "delete", "vm@b")
        guest = cluster.connect_export("host0", "vm", 30)
        expected_blocks = {0: b"a" * 4096, IMAGE_SIZE - EXTENT_SIZE: bytes(4096)}
        is_readable = guest and all(read_with_timeout(guest, 4096, offset, 30)[1] == data for offset, data in expected_blocks.items())
        print("the image has the snapshot's data:", is_readable, cluster.query_json("status")["warnings"])
        return not is_readable


run_main(main)
