#!/usr/bin/python3
"""After a replica's crash, one damaged index sector of the other loses blocks that were saved just before the crash.

Steps: a guest saves 8 MiB, and the primary is killed at once. The promoted secondary restarts with one sector of its 'index' file zeroed.
The former primary starts.
Expected: the blocks are repaired from it. --control stops the primary with SIGTERM.
"""
import os
import signal
import time

from cluster import MIB, Cluster, read_with_timeout
from go_client import run_main
from store_files import damage_entries

DATA_SIZE = 8 * MIB


def main(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={DATA_SIZE}")
        handle, data = cluster.connect_export("host0", "vm"), os.urandom(DATA_SIZE)
        assert cluster.wait_for_health()
        handle.pwrite(data, 0)
        handle.flush()
        cluster.stop_node("unit0a", signal.SIGTERM if is_control else signal.SIGKILL)
        assert handle.pread(DATA_SIZE, 0) == data
        cluster.stop_node("unit0b", signal.SIGTERM)
        damage_entries(cluster.nodes["unit0b"], "index", data)
        cluster.start_node("unit0b")
        cluster.start_node("unit0a")
        time.sleep(2)
        assert cluster.wait_for_health()
        return read_with_timeout(handle, DATA_SIZE, 0) != ("ok", data)


run_main(main)
