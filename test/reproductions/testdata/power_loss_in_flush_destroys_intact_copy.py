#!/usr/bin/python3
"""After a power loss during a flush, one damaged index sector of the primary destroys the secondary's copies of long-unchanged blocks.

1. A guest saves 8 MiB on a mirrored unit, and the unit is idle for 10 s. Another image then gets a FUA write.
2. Both replicas fail when the secondary has completed that flush and the primary's disk has not. One sector of the primary's 'index' file is zeroed.
   With --tags it is a sector of 'tags', and the guest has zeroed one block in 16.
Expected: the first image's entries are repaired from the mirror, which has its last version of every block. --control leaves out the last write.
"""
import os
import signal
import sys
import time

from faulty_disk import run_with_disks

import nbd
from cluster import KIB, MIB, Cluster, read_with_timeout, write_with_timeout
from store_files import damage_entries

DAMAGES_TAGS = "--tags" in sys.argv


def count_unreadable_blocks(handle, data):
    return sum(read_with_timeout(handle, 4096, offset) != ("ok", data[offset:offset + 4096]) for offset in range(0, len(data), 4096))


def run_scenario(cluster, disks):
    for name in ("vm", "other"):
        cluster.run_command("image", "create", name, "--size=16MiB")
    handle, other, data = cluster.connect_export("host0", "vm"), cluster.connect_export("host0", "other"), bytearray(os.urandom(8 * MIB))
    handle.pwrite(data, 0, nbd.CMD_FLAG_FUA)
    for offset in range(0, len(data) * DAMAGES_TAGS, 64 * KIB):
        handle.zero(4096, offset)
        data[offset:offset + 4096] = bytes(4096)
    handle.flush()
    other.pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
    time.sleep(10)
    disks["unit0a"].limit_throughput(8 * KIB)
    if "--control" not in sys.argv:
        write_with_timeout(other, b"b" * 4096, 0, 0.2, nbd.CMD_FLAG_FUA)
    for name in ("unit0b", "unit0a"):
        cluster.signal_node(name, signal.SIGKILL)
    disks["unit0a"].cut_power()
    disks["unit0a"].limit_throughput(0)
    for name in ("unit0b", "unit0a"):
        cluster.stop_node(name)
    disks["unit0a"].restore_power(seed=1)
    damage_entries(cluster.nodes["unit0a"], "tags" if DAMAGES_TAGS else "index", data)
    cluster.start_node("unit0a")
    time.sleep(1)
    cluster.start_node("unit0b")
    time.sleep(2)
    if not cluster.wait_for_health():
        raise RuntimeError("not healthy after 60 s")
    print(f"healthy with primary {cluster.find_primary()}: {count_unreadable_blocks(handle, data)} unreadable blocks")
    cluster.stop_node("unit0a")
    lost_count = count_unreadable_blocks(handle, data)
    print(f"without the damaged replica, primary {cluster.find_primary()}: {lost_count} unreadable blocks")
    print("".join([line for line in open(cluster.nodes["unit0a"]["log"]) if "is lost" in line][:1]))
    return lost_count > 0


run_with_disks(Cluster("--units=1", "--hosts=1", "--unit-size=1GiB", "--unit-replicas=2"), {"unit0a": (512 * MIB,)}, run_scenario)
