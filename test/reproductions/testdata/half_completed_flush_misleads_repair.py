#!/usr/bin/python3
"""A repair revives a fenced host's write, if only the secondary completed its flush. With --promotion, intact copies are destroyed.

1. A guest saves 8 MiB on a mirrored unit. It then writes "X" to one block with FUA. The secondary completes that flush; the primary crashes before its disk has it, and the host crashes.
2. In a server outage, the secondary crashes 12 s later, and the primary restarts. A guest on host1 takes the image and reads it.
3. The 'tags' sector of that block is zeroed on the primary, and the secondary returns.
--promotion: the secondary is promoted instead, and has a zeroed 'tags' sector in another MiB when the former primary returns.
Expected: the guest reads the same data again; without --promotion, EIO is permitted. --control leaves the write of "X" out.
"""
import os
import signal
import sys
import time
from collections import Counter

from faulty_disk import run_with_disks

import nbd
from cluster import KIB, MIB, Cluster, read_with_timeout, write_with_timeout
from store_files import damage_entries, is_ring, list_table_sectors

DATA_SIZE, IS_PROMOTION = 8 * MIB, "--promotion" in sys.argv


def run_scenario(cluster, disks):
    cluster.run_command("image", "create", "vm", "--size=16MiB")
    old_guest, data = cluster.connect_export("host0", "vm//guest"), os.urandom(DATA_SIZE)
    old_guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
    cluster.make_primary("unit0a")
    time.sleep(10)
    servers = [name for name in cluster.nodes if name.startswith("server") and not IS_PROMOTION]
    disks["unit0a"].limit_throughput(8 * KIB)
    if "--control" not in sys.argv:
        assert write_with_timeout(old_guest, b"X" * 4096, 0 if IS_PROMOTION else 5 * MIB + 512 * KIB, 0.2, nbd.CMD_FLAG_FUA) == "timeout"
    for name in servers:
        cluster.signal_node(name, signal.SIGSTOP)
    cluster.signal_node("unit0a", signal.SIGKILL)
    disks["unit0a"].cut_power()
    disks["unit0a"].limit_throughput(0)
    for name in ("host0", "unit0a"):
        cluster.stop_node(name)
    disks["unit0a"].restore_power(seed=1)
    if not IS_PROMOTION:
        time.sleep(12)  # The secondary makes a checkpoint.
        cluster.stop_node("unit0b")
        cluster.start_node("unit0a")
        time.sleep(2)
    for name in servers:
        cluster.signal_node(name, signal.SIGCONT)
    new_guest = cluster.connect_export("host1", "vm//guest", 40)
    result, first_data = read_with_timeout(new_guest, DATA_SIZE, 0, 30)
    print("first read:", result, "is the saved data:", first_data == data, "primary:", cluster.find_primary())
    assert result == "ok", cluster.run_command("recover", check=False)
    primary = cluster.nodes[cluster.find_primary()]
    if is_ring(primary):  # The damage starts at the block of "X".
        damage_entries(primary, "tags", data[3 * MIB - 8 * KIB:])
    else:
        damage_entries(primary, "tags", data, list_table_sectors(primary, "tags")[-3])
    cluster.start_node("unit0a" if IS_PROMOTION else "unit0b")
    time.sleep(3)
    assert cluster.wait_for_health()
    outcomes = Counter()
    for offset in range(0, DATA_SIZE, 4096):
        result, block = read_with_timeout(new_guest, 4096, offset)
        outcomes[{None: result, b"X" * 4096: "fenced write", first_data[offset:offset + 4096]: "unchanged"}.get(block, "other data")] += 1
    print("second read:", dict(outcomes))
    return bool(outcomes.keys() - {"unchanged", "unchanged" if IS_PROMOTION else "EIO"})


run_with_disks(Cluster("--units=1", "--hosts=2", "--unit-size=256MiB", "--unit-replicas=2"), {"unit0a": (512 * MIB,)}, run_scenario)
