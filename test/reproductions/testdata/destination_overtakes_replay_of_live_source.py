#!/usr/bin/python3
"""A destination's open returns before a live source, whose key was just retired, has saved its completed writes. They are then lost.

Steps: a guest on host0 completes 200 writes without a flush. After 'host fence host0', a migration's destination opens the
image on host1, writes another block, and reads. host0 runs and answers the leader throughout.
Expected: the source saves its writes before that open returns (docs/ownership.md#migration), so the destination reads them all.
--cut has no command: host0 is cut from the unit but not from the servers, and retires its own key. The destination only reads.
--control leaves out the command or the cut.
"""
import sys

import nbd
from cluster import KIB, MIB, flush_with_timeout
from go_client import run_main
from machines import Machines

BLOCK_SIZE, WRITE_COUNT = 4 * KIB, 200
USES_CUT = "--cut" in sys.argv


def main(is_control):
    with Machines() as cluster:
        cluster.run_command("image", "create", "vm", "--size=16MiB")
        source = cluster.connect_export("host0", "vm//guest")
        source.pwrite(b"o" * 8 * MIB, 0 if USES_CUT else 8 * MIB, nbd.CMD_FLAG_FUA)
        if USES_CUT and not is_control:
            cluster.drop_packets("host0", ["unit0a", "unit0b"])
        offsets = range(0, 2 * BLOCK_SIZE * WRITE_COUNT, 2 * BLOCK_SIZE)
        for offset in offsets:
            source.pwrite(b"n" * BLOCK_SIZE, offset)
        if not USES_CUT and not is_control:
            cluster.run_command("host", "fence", "host0")
        destination = cluster.connect_export("host1", "vm//incoming")
        if not USES_CUT:
            destination.pwrite(b"d" * BLOCK_SIZE, 9 * MIB, nbd.CMD_FLAG_FUA)
        missing_counts = []
        for _ in range(2):
            data = destination.pread(2 * MIB, 0)
            missing_counts.append(sum(data[offset:offset + BLOCK_SIZE] != b"n" * BLOCK_SIZE for offset in offsets))
            flush_result = flush_with_timeout(source, 30)
        print(cluster.run_command("events") + cluster.read_log("host0", 8))
        print(f"{missing_counts[0]} of {WRITE_COUNT} completed writes are missing, and {missing_counts[1]} after the source's flush, which gave {flush_result}")
        return max(missing_counts) > 0


run_main(main)
