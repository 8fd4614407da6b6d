#!/usr/bin/python3
"""If a tool opens an image just as a successful 'image import-diff' ends, every later reader is refused as after a failed import.

Steps: While import-diff applies a stream to "base", an NBD tool retries its open, which succeeds once the import has closed the image.
The tool writes nothing, and closes the image. Run 'image export'. The script tries up to 10 streams.
Expected: the export returns the data of the imported snapshot. --control has no tool.
"""
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import nbd
from cluster import BINARY, MIB
from load import run_main
from snapshot_cluster import SnapshotCluster

IMAGE_SIZE, TOOL_COUNT = 16 * MIB, 3


def open_when_admitted(cluster: SnapshotCluster) -> nbd.NBD:
    while True:
        with suppress(nbd.Error):
            return cluster.connect_export("host0", "base")


def import_beside_tool(cluster: SnapshotCluster, stream: bytes, has_tool: bool) -> None:
    importer = subprocess.Popen([BINARY, "image", "import-diff", "-", "base"], stdin=subprocess.PIPE, env=cluster.get_environment())
    cluster.children.append(importer)
    importer.stdin.write(stream[:-1])
    importer.stdin.flush()
    importer.stdin.write(stream[-1:])
    importer.stdin.close()
    with ThreadPoolExecutor(TOOL_COUNT) as executor:
        handles = list(executor.map(open_when_admitted, [cluster] * TOOL_COUNT * has_tool))
    assert importer.wait() == 0
    for handle in handles:
        handle.shutdown()


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "source", f"--size={IMAGE_SIZE}")
        cluster.run_command("snapshot", "create", "source@v0")
        cluster.run_with_input(cluster.capture_output("image", "export-diff", "source@v0", "-"), "image", "import-diff", "-", "base").check_returncode()
        for version in range(1, 11):
            data = os.urandom(IMAGE_SIZE)
            cluster.write_image("source", data)
            cluster.run_command("snapshot", "create", f"source@v{version}")
            import_beside_tool(cluster, cluster.capture_output("image", "export-diff", "--from-snap", f"v{version - 1}", f"source@v{version}", "-"), not is_control)
            assert cluster.capture_output("image", "export", f"base@v{version}", "-") == data
            result = cluster.run_with_input(b"", "image", "export", "base", "-")
            if result.stdout != data:
                print(f"image export after the successful import of v{version}: {result.stderr.decode()}")
                return True
        return False


run_main(main)
