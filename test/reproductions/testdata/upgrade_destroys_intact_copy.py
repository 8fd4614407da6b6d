#!/usr/bin/python3
"""A replica that restarts with the new release vouches for no block, so one damaged 'index' sector of its peer destroys its intact copies.

Steps: a cluster runs 0.3.0~pre2. A guest saves 8 MiB and is idle. unit0b and then unit0a get SIGTERM and start with the new binary.
While unit0a is down (--secondary: unit0b), one sector of the other replica's 'index' file is zeroed. --kill stops that replica with SIGKILL.
--together stops the other replica then too. --primary-first reverses the order.
Expected: every block is read. --control runs the new binary from the beginning.
"""
import os
import signal
import sys
import time

import nbd
from cluster import BINARY, MIB, Cluster, read_with_timeout, wait_until
from earlier_release import build_release
from go_client import run_main

DATA_SIZE = 8 * MIB


def damage_index(node):
    with open(node["data_directory"] + "/store/index", "r+b") as table:
        content = table.read()
        offsets = [offset for offset in range(4096, len(content), 512) if content[offset:offset + 512].count(0) < 256]
        os.pwrite(table.fileno(), bytes(512), offsets[len(offsets) // 2])


def main(is_control):
    if not is_control:
        sys.modules["cluster"].BINARY = build_release("e3aceec")
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={DATA_SIZE}")
        guest, data = cluster.connect_export("host0", "vm"), os.urandom(DATA_SIZE)
        guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        assert cluster.wait_for_health() and cluster.find_primary() == "unit0a"
        time.sleep(15)  # A checkpoint passes the writes.
        for name, peer in [("unit0b", "unit0a"), ("unit0a", "unit0b")][::-1 if "--primary-first" in sys.argv else 1]:
            has_fault = name == ("unit0b" if "--secondary" in sys.argv else "unit0a")
            stopped_replicas = [name] + [peer] * (has_fault and "--together" in sys.argv)
            for replica in stopped_replicas:
                cluster.stop_node(replica, signal.SIGKILL if has_fault and "--kill" in sys.argv else signal.SIGTERM)
            assert peer in stopped_replicas or wait_until(lambda: cluster.find_primary() == peer, 20)
            time.sleep(2)
            if has_fault:
                damage_index(cluster.nodes[peer])
            for replica in reversed(stopped_replicas):
                cluster.nodes[replica]["argv"][0] = BINARY
                cluster.start_node(replica)
                time.sleep(2)
            assert cluster.wait_for_health()
        results = [read_with_timeout(guest, 4096, offset) for offset in range(0, DATA_SIZE, 4096)]
        failures = [result for index, (result, block) in enumerate(results) if block != data[4096 * index:4096 * (index + 1)]]
        print(f"{len(failures)} blocks are lost: {set(failures)}")
        return bool(failures)


run_main(main)
