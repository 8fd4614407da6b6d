#!/usr/bin/python3
"""The DEALLOCATE of a deferred discard outlives its layout, and erases a write that another host has saved since.

A guest on host0 rewrites and trims one extent of an image on unit1, so its client defers freeing that extent. unit0 is dead, and
other guests' first writes to it occupy host0's session slots. The guest migrates: host0 returns its layout although the DEALLOCATE is still unsent.
The destination on host1 writes the extent, flushes and exits. 'image move' gives the image back to the source, as documented for a failed migration.
Expected: the flushed write stays. With --control, only 16 first writes per image wait for unit0, so that slots remain.
"""
import time

import nbd
from cluster import MIB, Cluster
from go_client import run_main

SAVED_DATA = b"s" * MIB


def start_guest(cluster, name, unit):
    cluster.run_command("image", "create", name, "--size", "1GiB")
    cluster.run_command("image", "relocate", name, "--to", unit)
    guest = cluster.connect_export("host0", name + "//guest")
    guest.pwrite(b"a" * 4096, 0)
    guest.flush()
    return guest


def main(is_control):
    with Cluster("--units", "2", "--unit-size", "8GiB") as cluster:
        source = start_guest(cluster, "vm", "unit1")
        blocked_guests = [start_guest(cluster, f"blocked{index}", "unit0") for index in range(8)]
        cluster.stop_node("unit0")
        time.sleep(12)  # unit0 goes out of service.
        for _ in range(3):
            source.pwrite(b"a" * 4096, 0)
            source.trim(4 * MIB, 0)
            source.flush()
        for guest in blocked_guests:
            for index in range(16 if is_control else 64):
                guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"b" * 512)), (index + 1) * 8 * MIB)
        time.sleep(0.5)

        destination = cluster.connect_export("host1", "vm//incoming")
        destination.pwrite(SAVED_DATA, 0)
        destination.flush()
        destination.shutdown()
        cluster.run_command("image", "move", "vm", "--to", "host0", "--force")
        reader = cluster.connect_export("host1", "vm//readonly")
        print("after the move, the saved write is intact:", reader.pread(len(SAVED_DATA), 0) == SAVED_DATA)
        cluster.start_node("unit0")
        cluster.wait_for_health()
        time.sleep(5)
        source.flush()
        data = bytes(reader.pread(len(SAVED_DATA), 0))
        print(f"after unit0 has returned, {data.count(0)} of {len(SAVED_DATA)} saved bytes are zeros")
        return data != SAVED_DATA


run_main(main)
