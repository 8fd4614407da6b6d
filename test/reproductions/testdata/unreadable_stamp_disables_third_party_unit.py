#!/usr/bin/python3
"""One unreadable block in the reuse log of a third-party unit takes the whole unit out of service at the leader's next login, permanently.

Steps: a guest saves data on san0; the block with the leader's stamp becomes corrupt, so the target answers its reads
with a medium error; the leader restarts; another host reads the image. No block of the image is damaged.
Expected: the saved data is read. --control leaves the block intact.
--record damages the newest reuse record instead, which 855ef70 also has.
"""
import os
import signal
import sys
import time
from pathlib import Path

from cluster import BINARY, MIB, Cluster, read_with_timeout
from disaster import describe_read, list_servers_by_role
from go_client import run_main

PORTAL, TARGET_NAME = "127.0.0.1:3260", "iqn.2027-01.test.example:san0"
BLOCK_MAGIC = b"fencefs-reuse-" if "--record" in sys.argv else b"fencefs-stamp-1\n"


def corrupt_newest_block(cluster):
    cluster.signal_node("target", signal.SIGSTOP)
    with next(Path(cluster.directory, "san0").rglob("log")).open("r+b") as log:
        content = log.read()
        offsets = [offset for offset in range(0, len(content), 512) if content.startswith(BLOCK_MAGIC, offset)]
        offset = max(offsets, key=lambda offset: content[offset:offset + 64]) + 2000
        os.pwrite(log.fileno(), bytes([content[offset] ^ 1]), offset)
        os.fsync(log.fileno())
    cluster.signal_node("target", signal.SIGCONT)


def main(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        cluster.nodes["target"] = {"log": f"{cluster.directory}/target.log", "argv": [
            BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/san0", "--size", "128MiB", "--listen", PORTAL, "--target-name", TARGET_NAME]}
        cluster.start_node("target")
        time.sleep(1)
        cluster.run_command("unit", "add", "san0", "--url", f"iscsi://{PORTAL}/{TARGET_NAME}/0")
        cluster.run_command("unit", "drain", "unit0")
        cluster.run_command("image", "create", "vm", "--size=4MiB")
        saved_data, guest = os.urandom(4 * MIB), cluster.connect_export("host0", "vm")
        guest.pwrite(saved_data, 0)
        guest.flush()
        guest.shutdown()
        time.sleep(4)
        if not is_control:
            corrupt_newest_block(cluster)
        time.sleep(3)
        leader = list_servers_by_role(cluster)[0]
        print("healthy before the leader's restart:", cluster.wait_for_health(0))
        cluster.stop_node(leader, signal.SIGTERM)
        cluster.start_node(leader)
        reader = cluster.connect_export("host1", "vm", 25)
        result, data = read_with_timeout(reader, len(saved_data), 0, 25) if reader else ("timeout", None)
        print("read:", describe_read(result, data, saved_data))
        print(cluster.run_command("recover", check=False), cluster.read_log(list_servers_by_role(cluster)[0], 3))
        return data != saved_data


run_main(main)
