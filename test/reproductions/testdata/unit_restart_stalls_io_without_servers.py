#!/usr/bin/python3
"""A unit that restarts in a server outage serves no committed extent until a server answers.

Steps: a guest saves a block. The server is paused, and the unit restarts. The guest overwrites the block.
Expected: that write is saved within 20 s. --control leaves out the restart.
"""
import signal

import nbd
from cluster import Cluster, write_with_timeout
from go_client import run_main


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=64MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"x" * 4096, 0, nbd.CMD_FLAG_FUA)
        cluster.signal_node("server0", signal.SIGSTOP)
        if not is_control:
            cluster.stop_node("unit0", signal.SIGTERM)
            cluster.start_node("unit0")
        result = write_with_timeout(guest, b"y" * 4096, 0, 20, nbd.CMD_FLAG_FUA)
        print("write:", result)
        assert result in ("ok", "timeout")
        return result == "timeout"


run_main(main)
