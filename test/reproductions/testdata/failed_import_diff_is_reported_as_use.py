#!/usr/bin/python3
"""After a failed 'image import-diff', 'image export' blames another attachment, although the image has none.

Steps: "base" equals its snapshot "v1". import-diff gets three quarters of a stream, and fails. Run 'image export' and 'image info'.
Expected: one of them names the failed import, or the rollback that ends the refusal. --control rolls "base" back first, so the export succeeds.
"""
from cluster import MIB
from load import run_main
from snapshot_cluster import SnapshotCluster


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        _, stream = cluster.prepare_difference(8 * MIB)
        assert cluster.run_with_input(stream[:len(stream) * 3 // 4], "image", "import-diff", "-", "base").returncode
        if is_control:
            cluster.run_command("snapshot", "rollback", "base@v1")
        result = cluster.run_with_input(b"", "image", "export", "base", "-")
        output = result.stderr.decode() + cluster.run_command("image", "info", "base")
        print(output)
        return result.returncode != 0 and "import" not in output.lower() and "rollback" not in output.lower()


run_main(main)
