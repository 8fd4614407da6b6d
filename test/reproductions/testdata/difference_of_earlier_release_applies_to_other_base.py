#!/usr/bin/python3
"""'image import-diff' applies a difference of release 0.4.0 to any snapshot that has the name of its base.

Steps: a cluster of 0.4.0 exports the difference from vm1@first to vm1@second. The importing cluster has a vm1@first with other data.
Expected: the import fails, or vm1@second equals its source. --control exports with the new binary. --release=PATH names a binary of 0.4.0.
"""
import os
import tempfile
from pathlib import Path

import cluster as cluster_module
from cluster import BINARY, MIB
from earlier_release import find_release
from load import run_main
from snapshot_cluster import SnapshotCluster

UP_ARGUMENTS = ("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB")


def create_base(cluster: SnapshotCluster) -> bytes:
    data = os.urandom(2 * MIB)
    cluster.run_command("image", "create", "vm1", f"--size={len(data)}")
    cluster.write_image("vm1", data)
    cluster.run_command("snapshot", "create", "vm1@first")
    return data


def export_difference(binary: str) -> tuple[bytes, bytes]:
    """Return the difference, and the data of its last snapshot."""
    cluster_module.BINARY = binary
    with SnapshotCluster(*UP_ARGUMENTS) as cluster, tempfile.TemporaryDirectory() as output_directory:
        base_data, changed_data, path = create_base(cluster), os.urandom(MIB), Path(output_directory, "difference")
        cluster.write_image("vm1", changed_data)
        cluster.run_command("snapshot", "create", "vm1@second")
        cluster.run_command("image", "export-diff", "--from-snap=first", "vm1@second", str(path))
        return path.read_bytes(), changed_data + base_data[MIB:]


def main(is_control: bool) -> bool:
    difference, expected = export_difference(BINARY if is_control else find_release("d11f8d10"))
    cluster_module.BINARY = BINARY
    with SnapshotCluster(*UP_ARGUMENTS) as cluster:
        create_base(cluster)
        result = cluster.run_with_input(difference, "image", "import-diff", "-", "vm1")
        print(f"import-diff: exit status {result.returncode} {result.stderr.decode().strip()}")
        return result.returncode == 0 and cluster.capture_output("image", "export", "vm1@second", "-") != expected


run_main(main)
