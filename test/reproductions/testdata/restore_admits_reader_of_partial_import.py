#!/usr/bin/python3
"""After a restore of the metadata, an image whose 'image import-diff' was interrupted by the loss of the servers is read with no error.

Steps: "base" equals its snapshot "v1". import-diff has got three quarters of the stream from "v1" to "v2" when it is killed and the server is lost.
The restore needs no flag. 'image export' then reads "base".
Expected: that is refused until the rollback, or returns the data of "v1" or "v2".
--control creates an image before the loss, which makes the leader archive all earlier commands.
"""
import subprocess

from cluster import BINARY, MIB
from healing import HealingCluster
from load import run_main


def main(is_control: bool) -> bool:
    with HealingCluster(0) as cluster:
        versions, stream = cluster.prepare_difference(32 * MIB)
        importer = subprocess.Popen([BINARY, "image", "import-diff", "-", "base"], env=cluster.get_environment(), stdin=subprocess.PIPE)
        cluster.children.append(importer)
        importer.stdin.write(stream[:len(stream) * 3 // 4])  # It returns once the import has written all but a few MiB of that.
        importer.stdin.flush()
        if is_control:
            cluster.run_command("image", "create", "other", "--size=1MiB")
        importer.kill()
        assert cluster.restore_metadata().returncode == 0 and cluster.wait_for_health()
        result = cluster.run_with_input(b"", "image", "export", "base", "-")
        is_mixed = result.returncode == 0 and result.stdout not in versions.values()
        print(f"image export: exit status {result.returncode} {result.stderr.decode().strip()}; mixed data: {is_mixed}")
        return is_mixed


run_main(main)
