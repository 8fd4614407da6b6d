#!/usr/bin/python3
"""No damage to one or two tables of a log store may make a saved block read as other data.

Steps: for each combination of damages, a guest saves, overwrites, discards and rewrites blocks in its own 8 MiB. The unit stops, gets the damage, and starts.
--mirrored damages the primary of a pair and also reads after a failover. --kill stops it with SIGKILL. --aged makes the log reuse its segments first.
Expected: the saved data or EIO; no EIO for written blocks after damage to one table. --control leaves out the damage.
"""
import itertools
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import nbd
from cluster import MIB, Cluster, read_with_timeout
from go_client import run_main

BLOCK_SIZE, STRIDE, BLOCK_COUNT = 4096, 8 * MIB, 16
TABLES, DAMAGES = ("index", "tags", "copies.v1"), ("zeroed", "punched", "random", "outdated", "ones", "shifted")
CASES = [((table, damage),) for table in TABLES for damage in DAMAGES] + [
    tuple(zip(tables, damages)) for tables in itertools.combinations(TABLES, 2) for damages in itertools.product(DAMAGES, repeat=2)]
IS_MIRRORED = "--mirrored" in sys.argv
NODE = "unit0a" if IS_MIRRORED else "unit0"


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=2GiB", f"--unit-replicas={1 + IS_MIRRORED}") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={(len(CASES) + 4) * STRIDE}", "--extent-size=8MiB")
        guest, store = cluster.connect_export("host0", "vm"), Path(cluster.nodes[NODE]["data_directory"], "store")
        expected, pages, known_pages = {}, [], set()

        def write_blocks(case_index, first, count, is_discard=False):
            offset, data = case_index * STRIDE + first * BLOCK_SIZE, (bytes if is_discard else os.urandom)(count * BLOCK_SIZE)
            guest.trim(len(data), offset) if is_discard else guest.pwrite(data, offset)
            expected.update({offset + start: data[start:start + BLOCK_SIZE] for start in range(0, len(data), BLOCK_SIZE)})

        for case_index in range(len(CASES)):
            write_blocks(case_index, 0, BLOCK_COUNT)
            write_blocks(case_index, 4, 4, True)
            guest.flush()
            content = (store / "index").read_bytes()
            new_pages = {start for start in range(BLOCK_SIZE, len(content), BLOCK_SIZE) if content[start:start + 8] != bytes(8)} - known_pages
            known_pages |= new_pages
            pages.append(min(new_pages))  # The last page of the unit holds the servers' own records.
        old_tables = {table: (store / table).read_bytes() for table in TABLES}
        for case_index in range(len(CASES)):
            write_blocks(case_index, 0, 8)
            write_blocks(case_index, 8, 4, True)
            write_blocks(case_index, BLOCK_COUNT, 4)
        guest.flush()
        for _ in range(48 if "--aged" in sys.argv else 0):
            guest.pwrite(os.urandom(STRIDE), len(CASES) * STRIDE, nbd.CMD_FLAG_FUA)
        assert cluster.wait_for_health()
        if IS_MIRRORED:
            cluster.stop_node("unit0b", signal.SIGTERM)
            time.sleep(3)
        cluster.stop_node(NODE, signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        for case, page in zip([] if is_control else CASES, pages):
            for table, damage in case:
                start = BLOCK_SIZE + (page - BLOCK_SIZE) // 4 if table == "tags" else page
                if damage == "punched":
                    subprocess.run(["fallocate", "--punch-hole", f"--offset={start & -BLOCK_SIZE}", f"--length={BLOCK_SIZE}", store / table], check=True)
                    continue
                with (store / table).open("r+b") as file:
                    file.seek(start)
                    file.write({"zeroed": bytes(512), "random": os.urandom(512), "ones": b"\xff" * 512, "outdated": old_tables[table][start:start + 512],
                                "shifted": old_tables[table][start + 512:start + 1024]}[damage])
        for node in (NODE, "unit0b")[:1 + IS_MIRRORED]:
            cluster.start_node(node)
        time.sleep(3)
        print("healthy:", cluster.wait_for_health(20))

        def count_failures():
            failure_count = 0
            for case_index, case in enumerate(CASES):
                results = Counter()
                for offset in range(case_index * STRIDE, case_index * STRIDE + (BLOCK_COUNT + 4) * BLOCK_SIZE, 4 * BLOCK_SIZE):
                    result, block = read_with_timeout(guest, BLOCK_SIZE, offset)
                    if block != expected[offset]:
                        results["WRONG" if result == "ok" else "error" if any(expected[offset]) else "hole_error"] += 1
                failure_count += results["WRONG"] + (results["error"] if len(case) == 1 else 0)
                print(case, dict(+results))
            return failure_count

        failure_count = count_failures()
        if IS_MIRRORED:
            cluster.stop_node(cluster.find_primary())
            failure_count += count_failures()
        return failure_count > 0


run_main(main)
