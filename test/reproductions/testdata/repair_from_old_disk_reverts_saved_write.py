#!/usr/bin/python3
"""A promoted replica repairs blocks from its peer's old disk, so saved writes revert with no error.

Steps: a guest saves 8 MiB. The primary's disk is copied. The guest overwrites the image with FUA. Its host and the primary crash at once,
and the primary reboots on the copy. The promoted replica has one zeroed sector in its 'tags' file.
Expected: each block has the last saved data, or gives EIO. --control reboots the primary on its current disk.
--server-outage stops the servers before the copy, which is then 10 s old, and starts them after the crash.
"""
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter

import nbd
from cluster import MIB, Cluster, read_with_timeout, wait_until
from go_client import run_main
from store_files import damage_entries

DATA_SIZE = 8 * MIB


def main(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=256MiB", "--unit-replicas=2") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={DATA_SIZE}")
        handle, old_data, new_data = cluster.connect_export("host0", "vm"), os.urandom(DATA_SIZE), os.urandom(DATA_SIZE)
        handle.pwrite(old_data, 0, nbd.CMD_FLAG_FUA)
        cluster.make_primary("unit0a")
        time.sleep(15)  # A checkpoint passes the writes.
        servers = [name for name in cluster.nodes if name.startswith("server") and "--server-outage" in sys.argv]
        for name in servers:
            cluster.stop_node(name)
        data_directory = cluster.nodes["unit0a"]["data_directory"]
        cluster.signal_node("unit0a", signal.SIGSTOP)
        subprocess.run(["cp", "-a", "--sparse=always", data_directory, f"{cluster.directory}/copy"], check=True)
        cluster.signal_node("unit0a", signal.SIGCONT)
        handle.pwrite(new_data, 0, nbd.CMD_FLAG_FUA)
        time.sleep(10 if servers else 0)
        cluster.signal_node("unit0a", signal.SIGSTOP)
        cluster.stop_node("host0")
        cluster.stop_node("unit0a")
        shutil.rmtree(cluster.nodes["unit0a"]["runtime_directory"])
        if not is_control:
            shutil.rmtree(data_directory)
            os.rename(f"{cluster.directory}/copy", data_directory)
        for name in servers:
            cluster.start_node(name)
        assert wait_until(lambda: cluster.find_primary() == "unit0b", 30)
        time.sleep(2)
        damage_entries(cluster.nodes["unit0b"], "tags", new_data)
        cluster.start_node("unit0a")
        time.sleep(2)
        assert cluster.wait_for_health()
        handle, outcomes = cluster.connect_export("host1", "vm"), Counter()
        for offset in range(0, DATA_SIZE, 4096):
            result, block = read_with_timeout(handle, 4096, offset)
            outcomes[{None: result, new_data[offset:offset + 4096]: "saved data", old_data[offset:offset + 4096]: "old data"}.get(block, "other data")] += 1
        print("blocks:", dict(outcomes))
        return bool(outcomes.keys() - {"saved data", "EIO"})


run_main(main)
