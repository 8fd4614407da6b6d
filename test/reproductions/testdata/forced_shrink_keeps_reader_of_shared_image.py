#!/usr/bin/python3
"""A forced shrink does not revoke the read-only export of a shared image, which reads zeros without an error once the image has grown again.

Steps: a reader has the export data//readonly of a --shared image. The operator shrinks the image with --force, and grows it to its former size.
Expected: an I/O error, as docs/ownership.md and docs/cli.md say. --control uses an image that is not shared.
"""
from cluster import MIB, read_with_timeout
from load import run_main
from snapshot_cluster import SnapshotCluster

OFFSET, DATA = 4 * MIB, b"saved data"


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "data", "--size=8MiB", *([] if is_control else ["--shared"]))
        cluster.write_image("data", DATA, OFFSET)
        reader = cluster.connect_export("host1", "data//readonly")
        assert reader.pread(len(DATA), OFFSET) == DATA
        cluster.run_command("image", "resize", "data", "--size=1MiB", "--allow-shrink", "--force")
        cluster.run_command("image", "resize", "data", "--size=8MiB")
        result, data = read_with_timeout(reader, len(DATA), OFFSET)
        print("the reader gets", result, data)
        return result == "ok"


run_main(main)
