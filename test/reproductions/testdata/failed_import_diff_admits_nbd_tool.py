#!/usr/bin/python3
"""After a failed 'image import-diff', 'qemu-img convert' copies the partly applied stream from the agent's socket, with no error.

Steps: "base" equals its snapshot "v1". import-diff gets three quarters of the stream from "v1" to "v2", and fails. 'image export' is refused.
qemu-img then copies the export "base".
Expected: it fails until the rollback, or returns one snapshot's data. --control uses the export "base//readonly".
"""
import subprocess
from pathlib import Path

from cluster import MIB
from load import run_main
from snapshot_cluster import SnapshotCluster

IMAGE_SIZE = 32 * MIB


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        versions, stream = cluster.prepare_difference(IMAGE_SIZE)
        assert cluster.run_with_input(stream[:len(stream) * 3 // 4], "image", "import-diff", "-", "base").returncode
        assert cluster.run_with_input(b"", "image", "export", "base", "-").returncode

        url = f"nbd+unix:///base{'//readonly' * is_control}?socket={cluster.nodes['host0']['nbd_socket']}"
        path = Path(cluster.directory) / "copy.raw"
        result = subprocess.run(["qemu-img", "convert", "-f", "raw", "-O", "raw", url, path], capture_output=True, text=True)
        is_mixed = result.returncode == 0 and path.read_bytes() not in versions.values()
        print(f"qemu-img convert: exit status {result.returncode} {result.stderr.strip()}; mixed data: {is_mixed}")
        return is_mixed


run_main(main)
