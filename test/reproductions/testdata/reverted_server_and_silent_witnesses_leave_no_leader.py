#!/usr/bin/python3
"""One reverted server and units that are all silent at one election leave the cluster without a leader permanently.

1. A follower stops, and the other is snapshotted with its memory. vm0 saves blocks in new extents of unit0.
2. The leader is killed, the snapshot is reverted, and unit0 and its witnesses unit1 and unit2 pause. The two followers start, and vm1 saves a block on unit3.
3. The units resume, and the old leader starts. Every process now runs with an intact disk.

Expected: "the servers heal by themselves", and both images have their saved blocks. --control pauses no unit.
With --halves, unit2 and unit3 are down during step 1, and step 2 pauses only the other two.
"""
import signal
import sys
import time

from cluster import MIB, flush_with_timeout, read_with_timeout, write_with_timeout
from disaster import describe_read, list_servers_by_role, revert_snapshot, take_snapshot
from guests import IS_CONTROL, GuestCluster, run_main

OFFSETS = [index * 16 * MIB for index in range(1, 9)]
BLOCKS = {image: f"data of {image}".encode().ljust(4096, b".") for image in ("vm0", "vm1")}


def save_blocks(handle, image, offsets):
    return all(write_with_timeout(handle, BLOCKS[image], offset) == "ok" for offset in offsets) and flush_with_timeout(handle) == "ok"


def is_reproduced():
    with GuestCluster("--units=4", "--hosts=2", "--unit-size=1GiB") as cluster:
        handles = {}
        for index, image in enumerate(BLOCKS):
            cluster.run_command("image", "create", image, "--size=512MiB")
            cluster.run_command("image", "relocate", image, f"--to=unit{3 * index}")
            handles[image] = cluster.connect_export(f"host{index}", image)
            assert save_blocks(handles[image], image, [0])
        time.sleep(2)
        primaries = [cluster.find_primary(index) for index in range(4)]
        units, stopped_units = (primaries[:2], primaries[2:]) if "--halves" in sys.argv else (primaries[:3], [])
        leader, reverted, lagging = list_servers_by_role(cluster)
        cluster.stop_node(lagging)
        take_snapshot(cluster, reverted)
        for unit in stopped_units:
            cluster.stop_node(unit)
        assert save_blocks(handles["vm0"], "vm0", OFFSETS)
        cluster.stop_node(leader)
        cluster.stop_node(reverted)
        revert_snapshot(cluster, reverted, includes_memory=True)
        for unit in stopped_units:
            cluster.start_node(unit)
        for unit in [] if IS_CONTROL else units:
            cluster.signal_node(unit, signal.SIGSTOP)
        cluster.start_node(reverted)
        cluster.start_node(lagging)
        start_time = time.monotonic()
        print("vm1 saved a new extent:", save_blocks(handles["vm1"], "vm1", OFFSETS[:1]), f"after {time.monotonic() - start_time:.1f} s")
        for unit in units:
            cluster.signal_node(unit, signal.SIGCONT)
        cluster.start_node(leader)
        time.sleep(3)
        is_healthy = cluster.wait_for_health(30)
        print("healthy:", is_healthy)
        result = write_with_timeout(handles["vm0"], BLOCKS["vm0"], 400 * MIB)
        print("a first write of vm0:", result)
        if not is_healthy:
            print(cluster.run_command("recover", check=False))
            return True
        reads = [describe_read(*read_with_timeout(handles["vm0"], 4096, offset), BLOCKS["vm0"]) for offset in OFFSETS]
        print("saved blocks of vm0:", reads)
        return result != "ok" or set(reads) != {"correct"}


run_main(is_reproduced)
