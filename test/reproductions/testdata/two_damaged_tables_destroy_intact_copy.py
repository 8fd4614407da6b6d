#!/usr/bin/python3
"""Zeroed sectors of both 'index' and 'tags', for the same blocks, destroy the intact copies of a secondary that is not in sync.

Steps: a guest saves 8 MiB, and the secondary stops, then the primary. One sector of each of those tables is zeroed on the primary. Both start.
--aged first overwrites another image many times, so that the log no longer has every later record. --alone does that after the secondary has stopped.
--kill ends the primary with SIGKILL. On the ring, both copies of the whole table are zeroed.
Expected: every block is read. --control damages only 'index'.
"""
import os
import signal
import sys
import time
from pathlib import Path

import nbd
from cluster import MIB, Cluster, read_with_timeout
from go_client import run_main
from store_files import damage_ring_tables, get_store_path, is_ring, list_table_sectors, wait_for_destaging, write_file_range

DATA_SIZE = 8 * MIB


def overwrite_other_image(cluster):
    cluster.run_command("image", "create", "other", f"--size={DATA_SIZE}")
    other = cluster.connect_export("host0", "other")
    for _ in range(40):
        other.pwrite(os.urandom(DATA_SIZE), 0, nbd.CMD_FLAG_FUA)


def main(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={DATA_SIZE}")
        guest, data = cluster.connect_export("host0", "vm"), os.urandom(DATA_SIZE)
        guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        cluster.make_primary("unit0a")
        primary = cluster.nodes["unit0a"]
        wait_for_destaging(primary, data)
        offsets = [] if is_ring(primary) else [offset for offset in list_table_sectors(primary, "index") if offset % 2048 == 0]
        if "--aged" in sys.argv:
            overwrite_other_image(cluster)
        cluster.stop_node("unit0b", signal.SIGTERM)
        if "--alone" in sys.argv:
            overwrite_other_image(cluster)
        guest.pwrite(data[:4096], 0, nbd.CMD_FLAG_FUA)
        if "--kill" in sys.argv:
            time.sleep(6)  # A checkpoint passes the writes.
        cluster.stop_node("unit0a", signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        if is_ring(primary):
            damage_ring_tables(primary)
        else:
            offset = offsets[len(offsets) // 2]
            write_file_range(get_store_path(primary, "index"), offset, bytes(512))
            if not is_control:
                write_file_range(get_store_path(primary, "tags"), 4096 + (offset - 4096) // 4, bytes(512))
        cluster.start_node("unit0a")
        cluster.start_node("unit0b")
        time.sleep(2)
        assert cluster.wait_for_health()
        print("the secondary has saved unproven copies:", Path(cluster.nodes["unit0b"]["data_directory"], "unproven-blocks").exists())
        return read_with_timeout(guest, DATA_SIZE, 0, 30) != ("ok", data)


run_main(main)
