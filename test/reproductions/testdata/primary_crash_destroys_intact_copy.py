#!/usr/bin/python3
"""A primary that saved a write alone, crashed and has a damaged table sector destroys its secondary's intact copies of 256 blocks.

Steps: a guest saves 8 MiB on a mirrored unit. The secondary stops, and the guest saves its first block again. The primary is killed, and one 512-byte
sector of its 'tags' file is zeroed (--index: of its 'index' file). Both start again. The secondary's disk has no fault at any time.

Expected: the entries are repaired from the mirror, which has the last version of those blocks. --control leaves the damage out.
"""
import os
import signal
import sys
import time

from faulty_disk import run_with_disks

from cluster import MIB, Cluster, read_with_timeout

DATA_SIZE = 8 * MIB


def damage_table(store_directory):
    """Damage a sector in the middle of the entries that are not holes."""
    with open(f"{store_directory}/{'index' if {'--index', '--two-bits'} & set(sys.argv) else 'tags'}", "r+b") as table:
        content = table.read()
        offsets = [offset for offset in range(4096, len(content), 512) if content[offset:offset + 512].count(0) < 256]
        offset = offsets[len(offsets) // 2]
        table.seek(offset)
        table.write(bytes([content[offset] ^ 3]) if "--two-bits" in sys.argv else bytes(512))


def count_unreadable_blocks(handle, data):
    return sum(read_with_timeout(handle, 4096, offset) != ("ok", data[offset:offset + 4096]) for offset in range(0, len(data), 4096))


def wait_for_resynchronization(cluster):
    time.sleep(2)
    if not cluster.wait_for_health():
        raise RuntimeError("not healthy after 60 s")


def run_scenario(cluster, _):
    cluster.run_command("image", "create", "vm", "--size=16MiB")
    handle, data = cluster.connect_export("host0", "vm"), os.urandom(DATA_SIZE)
    handle.pwrite(data, 0)
    handle.flush()
    time.sleep(1)
    cluster.stop_node("unit0b", signal.SIGTERM)
    time.sleep(2)  # unit0b leaves the in-sync set, so unit0a stays the primary.
    handle.pwrite(data[:4096], 0)
    handle.flush()
    cluster.stop_node("unit0a")
    if "--control" not in sys.argv:
        damage_table(cluster.nodes["unit0a"]["data_directory"] + "/store")
    cluster.start_node("unit0a")
    cluster.start_node("unit0b")
    wait_for_resynchronization(cluster)
    print(f"healthy with primary {cluster.find_primary()}: {count_unreadable_blocks(handle, data)} unreadable blocks")
    cluster.stop_node("unit0a")
    lost_count = count_unreadable_blocks(handle, data)
    print(f"without the damaged replica, primary {cluster.find_primary()}: {lost_count} unreadable blocks")
    print("".join([line for line in open(cluster.nodes["unit0a"]["log"]) if "is lost" in line][:1]))
    return lost_count > 0


run_with_disks(Cluster("--units=1", "--hosts=1", "--unit-size=1GiB", "--unit-replicas=2"), {}, run_scenario)
