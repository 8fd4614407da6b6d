#!/usr/bin/python3
"""A read-only export that opens while 'image import-diff' runs reads a mix of two snapshots, and its data then changes without an error.

Steps: "base" equals its snapshot "v1". import-diff gets half of the stream from "v1" to "v2". A client opens base//readonly,
as an overlay's backing file would, and reads. import-diff gets the rest, and the client reads again.
Expected: the open or the import is refused, or both reads return one snapshot's data. --control opens the export before the import, which is then refused.
"""
import contextlib
import subprocess

import nbd
from cluster import BINARY, ENVIRONMENT, MIB, read_with_timeout, wait_until
from go_client import run_main
from snapshot_cluster import SnapshotCluster

IMAGE_SIZE = 32 * MIB


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        versions, stream = cluster.prepare_difference(IMAGE_SIZE)
        reader = cluster.connect_export("host0", "base//readonly") if is_control else None
        importer = subprocess.Popen([BINARY, "image", "import-diff", "-", "base"], stdin=subprocess.PIPE, env=dict(ENVIRONMENT, FENCEFS_CONFIG=cluster.admin_config))
        cluster.children.append(importer)
        with contextlib.suppress(BrokenPipeError):
            importer.stdin.write(stream[:len(stream) // 2])
        try:
            reader = reader or cluster.connect_export("host0", "base//readonly")
        except nbd.Error:
            reader = None
        if not reader:
            print("the open is refused")
            return False
        wait_until(lambda: importer.poll() is not None or read_with_timeout(reader, 4096, 0)[1] != versions["v1"][:4096], 10)
        results = [read_with_timeout(reader, IMAGE_SIZE, 0)]
        importer.communicate(stream[len(stream) // 2:], 60)
        results.append(read_with_timeout(reader, IMAGE_SIZE, 0))
        names = [next((name for name, expected in versions.items() if data == expected), "mixed") for status, data in results if status == "ok"]
        print(f"import-diff exited with {importer.returncode}; the reads returned {names}")
        return "mixed" in names or len(set(names)) > 1


run_main(main)
