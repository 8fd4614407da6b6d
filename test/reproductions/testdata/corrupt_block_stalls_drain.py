#!/usr/bin/python3
"""One corrupt block of an unmirrored unit keeps its image from leaving that unit.

Steps: a guest saves a block. One bit of it is flipped on the stopped unit. The unit is drained.
Expected: the drain ends within 20 s. --control flips no bit.
"""
import os
import signal
import subprocess

import nbd
from cluster import BINARY, ENVIRONMENT, Cluster
from go_client import run_main


def main(is_control):
    with Cluster("--servers=1", "--units=2", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=64MiB")
        cluster.run_command("image", "relocate", "vm", "--to=unit0", check=False)  # It may be there already.
        guest, block = cluster.connect_export("host0", "vm"), os.urandom(4096)
        guest.pwrite(block, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        cluster.stop_node("unit0", signal.SIGTERM)
        assert is_control or cluster.flip_stored_bit("unit0", block)
        cluster.start_node("unit0")
        assert cluster.wait_for_health()
        try:
            subprocess.run([BINARY, "unit", "drain", "unit0"], env=dict(ENVIRONMENT, FENCEFS_CONFIG=cluster.admin_config), check=True, timeout=20)
        except subprocess.TimeoutExpired:
            return True
        return False


run_main(main)
