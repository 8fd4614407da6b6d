#!/usr/bin/python3
"""'image export-diff' of release 0.4.0 neither ends nor prints anything at cluster version 8, so a nightly backup on an old workstation hangs.

Steps: a cluster at version 8 has an image with a snapshot. The 'fencefs' of release 0.4.0 exports it. 'image export', 'import' and 'diff' hang likewise.
Expected: it succeeds or fails within 100 s. docs/cli.md bounds the waits by 8 s and 70 s.
--control exports with the given binary. --release=PATH names a binary of release 0.4.0.
"""
import os
import subprocess

from cluster import BINARY, MIB
from earlier_release import find_release
from load import run_main
from snapshot_cluster import SnapshotCluster

TIMEOUT_SECONDS = 100


def main(is_control: bool) -> bool:
    binary = BINARY if is_control else find_release("d11f8d10")
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        cluster.write_image("vm", os.urandom(MIB))
        cluster.run_command("snapshot", "create", "vm@monday")
        try:
            result = subprocess.run([binary, "image", "export-diff", "vm@monday", "-"], env=cluster.get_environment(), capture_output=True, timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired as error:
            print(f"no exit after {TIMEOUT_SECONDS} s; standard error:", error.stderr)
            return True
        print("exit status", result.returncode, result.stderr.decode())
        return False


run_main(main)
