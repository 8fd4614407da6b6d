#!/usr/bin/python3
"""One damaged sector of one table of the primary makes holes give EIO on both replicas, although the secondary has the same holes.

Steps: a guest saves 8 MiB, with a hole in every second block. The secondary stops, and another image is overwritten many times.
The primary is killed. One byte of its 'copies.v1', in the entry of a hole, is inverted. Both start.
--lost-write instead reverts one sector of 'copies.v1' to its content before a discard that both replicas saved.
--together keeps the pair in sync and idle until both get SIGTERM.
--empty stops the primary with SIGTERM, and starts the secondary with an empty disk.
--missed-discard stops the secondary before the discard. On the ring, both copies of the whole table are zeroed or revert.
Expected: every block is read, also after a failover. --control leaves out the damage.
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
IS_TOGETHER, MISSES_DISCARD = "--together" in sys.argv, "--missed-discard" in sys.argv


def damage_copy_of_hole(store, index, old_index, old_copies):
    holes = [offset for offset in range(4096, len(index), 8) if any(old_index[offset:offset + 8]) and not any(index[offset + 4:offset + 8])]
    hole_offset = holes[len(holes) // 2]
    with (store / "copies.v1").open("r+b") as table:
        if "--lost-write" in sys.argv:
            os.pwrite(table.fileno(), old_copies[hole_offset & ~511:][:512], hole_offset & ~511)
        else:
            os.pwrite(table.fileno(), bytes([os.pread(table.fileno(), 1, hole_offset)[0] ^ 255]), hole_offset)


def main(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={DATA_SIZE}")
        guest, data = cluster.connect_export("host0", "vm"), bytearray(os.urandom(DATA_SIZE))
        primary = cluster.nodes["unit0a"]
        store = Path(primary["data_directory"], "store")
        guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        wait_for_destaging(primary, data)
        old_tables = read_ring_tables(primary) if is_ring(primary) else {name: (store / name).read_bytes() for name in ("index", "copies.v1")}
        cluster.make_primary("unit0a")
        if MISSES_DISCARD:
            cluster.stop_node("unit0b", signal.SIGTERM)
        for offset in range(0, DATA_SIZE, 2 * BLOCK_SIZE):
            guest.trim(BLOCK_SIZE, offset)
            data[offset:offset + BLOCK_SIZE] = bytes(BLOCK_SIZE)
        guest.flush()
        assert MISSES_DISCARD or cluster.wait_for_health() and cluster.find_primary() == "unit0a"
        index = b"" if is_ring(primary) else (store / "index").read_bytes()
        if not IS_TOGETHER and not MISSES_DISCARD:
            cluster.stop_node("unit0b", signal.SIGTERM)
        cluster.run_command("image", "create", "other", f"--size={DATA_SIZE}")
        other = cluster.connect_export("host0", "other")
        for _ in range(40):
            other.pwrite(os.urandom(DATA_SIZE), 0, nbd.CMD_FLAG_FUA)
        time.sleep(6)  # A checkpoint passes the writes.
        if IS_TOGETHER:
            cluster.stop_node("unit0b", signal.SIGTERM)
            time.sleep(3)  # The leader removes it from the in-sync set.
        cluster.stop_node("unit0a", signal.SIGTERM if IS_TOGETHER or "--empty" in sys.argv else signal.SIGKILL)
        if not is_control and is_ring(primary):
            damage_ring_tables(primary, old_tables if "--lost-write" in sys.argv else None)
        elif not is_control:
            damage_copy_of_hole(store, index, old_tables["index"], old_tables["copies.v1"])
        if "--empty" in sys.argv:
            for path in Path(cluster.nodes["unit0b"]["data_directory"]).iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        cluster.start_node("unit0a")
        cluster.start_node("unit0b")
        time.sleep(2)
        assert cluster.wait_for_health() and cluster.find_primary() == "unit0a"

        def count_failures():
            results = [(read_with_timeout(guest, BLOCK_SIZE, offset), offset) for offset in range(0, DATA_SIZE, BLOCK_SIZE)]
            failures = Counter(result for (result, block), offset in results if block != data[offset:offset + BLOCK_SIZE])
            print(f"failures on {cluster.find_primary()}: {dict(failures)}")
            return failures.total()

        failure_count = count_failures()
        print(cluster.run_command("image", "export", "vm", f"{cluster.directory}/vm.raw", check=False))
        cluster.stop_node(cluster.find_primary())
        return failure_count + count_failures() > 0


run_main(main)
