#!/usr/bin/python3
"""Saved blocks read as zeros, with no error, if 'index' and 'copies.v1' lose the same page. The mirror has the data.

Steps: a guest saves 8 MiB. Both replicas get SIGTERM. One page of the primary's 'index' and 'copies.v1'
becomes a file hole; 'tags' still describes the blocks. Both start. On the ring, both copies of the table lose it.
--unmirrored uses one replica. --secondary restarts and damages only the secondary. --resync then replaces the secondary's disk.
Expected: the saved data or EIO, also after a failover. --control leaves out the damage.
"""
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import nbd
from cluster import MIB, Cluster, read_with_timeout
from go_client import run_main
from store_files import RING_TABLES, is_ring, wait_for_destaging

DATA_SIZE, BLOCK_SIZE = 8 * MIB, 4096
IS_MIRRORED = "--unmirrored" not in sys.argv
DAMAGED_NODE = "unit0b" if "--secondary" in sys.argv else "unit0a" if IS_MIRRORED else "unit0"


def list_stored_pages(path):
    content = path.read_bytes()
    return [offset for offset in range(BLOCK_SIZE, len(content), BLOCK_SIZE) if any(content[offset:offset + BLOCK_SIZE])]


def main(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB", f"--unit-replicas={1 + IS_MIRRORED}") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={DATA_SIZE}")
        guest, data = cluster.connect_export("host0", "vm"), os.urandom(DATA_SIZE)
        store = Path(cluster.nodes[DAMAGED_NODE]["data_directory"], "store")
        guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        wait_for_destaging(cluster.nodes[DAMAGED_NODE], data)
        table_names = RING_TABLES if is_ring(cluster.nodes[DAMAGED_NODE]) else ("index", "copies.v1")
        cluster.make_primary("unit0a" if IS_MIRRORED else "unit0")
        if DAMAGED_NODE == "unit0a":
            cluster.stop_node("unit0b", signal.SIGTERM)
            time.sleep(3)  # The leader removes it from the in-sync set, so that it is not promoted.
        cluster.stop_node(DAMAGED_NODE, signal.SIGTERM)
        pages = list_stored_pages(store / table_names[0])
        if not is_control:
            for name in table_names:
                subprocess.run(["fallocate", "--punch-hole", f"--offset={pages[len(pages) // 2]}", f"--length={BLOCK_SIZE}", store / name], check=True)
        print("pages before:", pages, "after:", {name: list_stored_pages(store / name) for name in table_names})
        cluster.start_node(DAMAGED_NODE)
        if DAMAGED_NODE == "unit0a":
            cluster.start_node("unit0b")
        time.sleep(2)
        print("healthy:", cluster.wait_for_health(20), cluster.read_log(DAMAGED_NODE, 8))

        def count_wrong_blocks():
            results = [(read_with_timeout(guest, BLOCK_SIZE, offset), offset) for offset in range(0, DATA_SIZE, BLOCK_SIZE)]
            failures = Counter("zeros" if block == bytes(BLOCK_SIZE) else result
                               for (result, block), offset in results if block != data[offset:offset + BLOCK_SIZE])
            print(f"failures on {cluster.find_primary() if IS_MIRRORED else DAMAGED_NODE}: {dict(failures)}")
            return failures["zeros"] + failures["ok"]

        wrong_count = count_wrong_blocks()
        if "--resync" in sys.argv:
            cluster.stop_node("unit0b")
            for path in Path(cluster.nodes["unit0b"]["data_directory"]).iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            cluster.start_node("unit0b")
            time.sleep(3)
            assert cluster.wait_for_health()
        if IS_MIRRORED:
            cluster.stop_node(cluster.find_primary())
            wrong_count += count_wrong_blocks()
        return wrong_count > 0


run_main(main)
