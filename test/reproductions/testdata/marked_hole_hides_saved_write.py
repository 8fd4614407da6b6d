#!/usr/bin/python3
"""A write that followed a discard reads as zeros on both replicas, if 'index' and 'tags' lose it and the secondary lacks it.

Steps: a guest saves 8 MiB and discards every second block. The secondary stops. The guest saves those blocks again, and another image is
overwritten many times. The primary is killed. One sector of its 'index' reverts to before the rewrite, and so does one of 'tags'. Both start.
--zeroed-tags zeroes that sector of 'tags' instead. --in-sync keeps the secondary running until the primary is killed.
--empty does so too, but starts the secondary with an empty disk. On the ring, both copies of the whole table revert.
Expected: the saved data or EIO, also after a failover. --control leaves out the damage.
"""
import os
import shutil
import signal
import sys
import time
from collections import Counter
from pathlib import Path

import nbd
from cluster import MIB, Cluster, read_with_timeout
from go_client import run_main
from store_files import damage_ring_tables, is_ring, read_ring_tables, wait_for_destaging

DATA_SIZE, BLOCK_SIZE = 8 * MIB, 4096
IS_IN_SYNC = "--in-sync" in sys.argv or "--empty" in sys.argv


def revert_log_tables(store, index, old_index, old_tags):
    changed = [offset for offset in range(4096, len(index), 8) if index[offset:offset + 8] != old_index[offset:offset + 8]]
    index_offset = changed[len(changed) // 2] & ~511
    tag_offset = (4096 + (index_offset - 4096) // 4) & ~511
    with (store / "index").open("r+b") as table:
        os.pwrite(table.fileno(), old_index[index_offset:][:512], index_offset)
    with (store / "tags").open("r+b") as table:
        os.pwrite(table.fileno(), bytes(512) if "--zeroed-tags" in sys.argv else old_tags[tag_offset:][:512], tag_offset)


def main(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={DATA_SIZE}")
        guest, data = cluster.connect_export("host0", "vm"), bytearray(os.urandom(DATA_SIZE))
        primary = cluster.nodes["unit0a"]
        store = Path(primary["data_directory"], "store")
        guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        for offset in range(0, DATA_SIZE, 2 * BLOCK_SIZE):
            guest.trim(BLOCK_SIZE, offset)
        guest.flush()
        wait_for_destaging(primary, data)
        old_tables = read_ring_tables(primary) if is_ring(primary) else {name: (store / name).read_bytes() for name in ("index", "tags")}
        cluster.make_primary("unit0a")
        if not IS_IN_SYNC:
            cluster.stop_node("unit0b", signal.SIGTERM)
        for offset in range(0, DATA_SIZE, 2 * BLOCK_SIZE):
            data[offset:offset + BLOCK_SIZE] = os.urandom(BLOCK_SIZE)
            guest.pwrite(data[offset:offset + BLOCK_SIZE], offset)
        guest.flush()
        wait_for_destaging(primary, data[:-BLOCK_SIZE])
        index = b"" if is_ring(primary) else (store / "index").read_bytes()
        cluster.run_command("image", "create", "other", f"--size={DATA_SIZE}")
        other = cluster.connect_export("host0", "other")
        for _ in range(40):
            other.pwrite(os.urandom(DATA_SIZE), 0, nbd.CMD_FLAG_FUA)
        time.sleep(6)  # A checkpoint passes the writes.
        if IS_IN_SYNC:
            cluster.stop_node("unit0b")
        cluster.stop_node("unit0a")
        if not is_control and is_ring(primary):
            damage_ring_tables(primary, old_tables)
        elif not is_control:
            revert_log_tables(store, index, old_tables["index"], old_tables["tags"])
        if "--empty" in sys.argv:
            for path in Path(cluster.nodes["unit0b"]["data_directory"]).iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        cluster.start_node("unit0a")
        time.sleep(0.3)
        cluster.start_node("unit0b")
        time.sleep(2)
        assert cluster.wait_for_health()

        def count_wrong_blocks():
            results = [(read_with_timeout(guest, BLOCK_SIZE, offset), offset) for offset in range(0, DATA_SIZE, BLOCK_SIZE)]
            failures = Counter("zeros" if block == bytes(BLOCK_SIZE) else result
                               for (result, block), offset in results if block != data[offset:offset + BLOCK_SIZE])
            print(f"failures on {cluster.find_primary()}: {dict(failures)}")
            return failures["zeros"] + failures["ok"]

        wrong_count = count_wrong_blocks()
        cluster.stop_node(cluster.find_primary())
        return wrong_count + count_wrong_blocks() > 0


run_main(main)
