#!/usr/bin/python3
"""After an orderly upgrade of a stopped pair, two flipped bits in the primary's 'tags' destroy the secondary's intact blocks.

Steps: a cluster runs 0.3.0~pre3. A guest saves 8 MiB twice and is idle. Both replicas get SIGTERM. Two neighboring tags of the primary
get one flipped bit each. All nodes restart with the new binary.
Expected: every block is read, also after a failover. --control flips only one bit.
"""
import os
import signal
import sys
import time
from pathlib import Path

import nbd
from cluster import BINARY, MIB, Cluster, read_with_timeout
from earlier_release import build_release, restart_with_binary
from go_client import run_main

DATA_SIZE = 8 * MIB


def main(is_control):
    sys.modules["cluster"].BINARY = build_release("52786e6")
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={DATA_SIZE}")
        guest, data = cluster.connect_export("host0", "vm"), os.urandom(DATA_SIZE)
        path = Path(cluster.nodes["unit0a"]["data_directory"], "store", "tags")
        guest.pwrite(os.urandom(DATA_SIZE), 0, nbd.CMD_FLAG_FUA)
        old_content = path.read_bytes()
        guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        cluster.make_primary("unit0a")
        time.sleep(15)  # A checkpoint passes the writes.
        for name in ("unit0b", "unit0a"):
            cluster.stop_node(name, signal.SIGTERM)
        offsets = [offset for offset in range(4096, len(old_content), 512) if old_content[offset:offset + 512].count(0) < 256]
        with path.open("r+b") as table:
            for index in range(1 if is_control else 2):
                offset = offsets[len(offsets) // 2] + 2 * index
                os.pwrite(table.fileno(), bytes([os.pread(table.fileno(), 1, offset)[0] ^ 1]), offset)
        restart_with_binary(cluster, BINARY)
        assert cluster.wait_for_health()
        guest = cluster.connect_export("host0", "vm")

        def count_failures():
            results = [(read_with_timeout(guest, 4096, offset), offset) for offset in range(0, DATA_SIZE, 4096)]
            failures = [result for (result, block), offset in results if block != data[offset:offset + 4096]]
            print(f"{len(failures)} blocks fail on {cluster.find_primary()}: {set(failures)}")
            return len(failures)

        failure_count = count_failures()
        cluster.stop_node(cluster.find_primary())
        return failure_count + count_failures() > 0


run_main(main)
