#!/usr/bin/python3
"""A snapshot of an image whose 'image import-diff' has failed or still runs holds a partly applied stream, and is read with no error.

Steps: "base" equals its snapshot "v1". import-diff gets three quarters of the stream from "v1" to "v2", and fails. 'image export' is refused.
The cluster's own nightly 'snapshot create --all v2' runs. 'image export' then reads "base@v2".
Expected: that snapshot is refused, or has the data of "v1" or "v2".

--running keeps the import waiting for the rest of its stream instead. --control rolls "base" back before the snapshot.
"""
import subprocess
import sys

from cluster import BINARY, MIB, wait_until
from load import run_main
from snapshot_cluster import SnapshotCluster

IMAGE_SIZE = 32 * MIB


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        versions, stream = cluster.prepare_difference(IMAGE_SIZE)
        importer = subprocess.Popen([BINARY, "image", "import-diff", "-", "base"], env=cluster.get_environment(), stdin=subprocess.PIPE)
        cluster.children.append(importer)
        importer.stdin.write(stream[:len(stream) * 3 // 4])  # It returns once the import has written all but a few MiB of that.
        importer.stdin.flush()
        if is_control or "--running" not in sys.argv:
            importer.stdin.close()
            assert importer.wait(60)
        assert cluster.run_with_input(b"", "image", "export", "base", "-").returncode
        if is_control:
            assert wait_until(lambda: not cluster.run_with_input(b"", "snapshot", "rollback", "base@v1").returncode, 30)

        cluster.run_command("snapshot", "rename", "source@v2", "sent")
        result = cluster.run_with_input(b"", "snapshot", "create", "--all", "v2")
        print("snapshot create --all: exit status", result.returncode, result.stderr.decode().strip())
        result = cluster.run_with_input(b"", "image", "export", "base@v2", "-")
        is_mixed = result.returncode == 0 and result.stdout not in versions.values()
        print(f"image export base@v2: exit status {result.returncode} {result.stderr.decode().strip()}; mixed data: {is_mixed}")
        return is_mixed


run_main(main)
