#!/usr/bin/python3
"""After a killed 'image import-diff', a refused repetition admits readers to the partly applied stream, before any rollback.

Steps: "base" equals its snapshot "v1". import-diff gets half of the stream from "v1" to "v2", and is killed. Readers are refused.
The operator repeats the import, which is refused because the image differs from "v1". 'image export' then reads "base".
Expected: the export fails until the rollback, or returns one snapshot's data. --control leaves out the repetition.
"""
import subprocess

from cluster import BINARY, MIB, wait_until
from load import run_main
from snapshot_cluster import SnapshotCluster

IMAGE_SIZE = 32 * MIB


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        versions, stream = cluster.prepare_difference(IMAGE_SIZE)
        importer = subprocess.Popen([BINARY, "image", "import-diff", "-", "base"], stdin=subprocess.PIPE, env=cluster.get_environment())
        cluster.children.append(importer)
        importer.stdin.write(stream[:len(stream) * 3 // 4])
        importer.stdin.flush()
        importer.kill()
        importer.wait()
        assert cluster.run_with_input(b"", "image", "export", "base", "-").returncode
        if not is_control:
            assert wait_until(lambda: b"rollback" in cluster.run_with_input(stream, "image", "import-diff", "-", "base").stderr, 60)
        result = cluster.run_with_input(b"", "image", "export", "base", "-")
        print("image export:", result.stderr.decode() or next((name for name, data in versions.items() if result.stdout == data), "mixed data"))
        return result.returncode == 0 and result.stdout not in versions.values()


run_main(main)
