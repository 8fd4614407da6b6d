#!/usr/bin/python3
"""'image import-diff' into an existing image ignores the stream's sector size, so a restore from that backup has another one than its source.

Steps: "vm" has 4,096-byte sectors. Its backup starts as a raw copy of snapshot "v1", and gets the stream to "v2" with --trust-base. It is restored as "restored".
Expected: the import is refused, or the restored image has 4,096-byte sectors. --control starts the backup with a full stream.
"""
import os

from cluster import MIB
from load import run_main
from snapshot_cluster import SnapshotCluster


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=4MiB", "--sector-size=4096")
        for name in ("v1", "v2"):
            cluster.write_image("vm", os.urandom(MIB))
            cluster.run_command("snapshot", "create", f"vm@{name}")
        if is_control:
            cluster.run_with_input(cluster.capture_output("image", "export-diff", "vm@v1", "-"), "image", "import-diff", "-", "backup").check_returncode()
        else:
            cluster.run_with_input(cluster.capture_output("image", "export", "vm@v1", "-"), "image", "import", "-", "backup").check_returncode()
            cluster.run_command("snapshot", "create", "backup@v1")
        result = cluster.run_with_input(cluster.capture_output("image", "export-diff", "--from-snap=v1", "vm@v2", "-"), "image", "import-diff", "--trust-base", "-", "backup")
        print("import-diff: exit status", result.returncode, result.stderr.decode().strip())
        if result.returncode:
            return False
        cluster.run_with_input(cluster.capture_output("image", "export-diff", "backup@v2", "-"), "image", "import-diff", "-", "restored").check_returncode()
        assert cluster.capture_output("image", "export", "restored", "-") == cluster.capture_output("image", "export", "vm@v2", "-")
        sector_size = cluster.query_json("image", "info", "restored")["sector_size_bytes"]
        print("sector size of the restored image:", sector_size)
        return sector_size != 4096


run_main(main)
