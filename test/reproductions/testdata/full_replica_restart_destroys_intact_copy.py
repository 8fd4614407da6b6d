#!/usr/bin/python3
"""An orderly restart of a replaced full primary forgets which blocks it shares, and its intact copies are destroyed.

Steps: a guest saves 96 MiB. The primary's file system fills, and the guest writes 128 MiB, or until ENOSPC repeats. The operator stops that replica
with SIGTERM, frees the space and starts it. The other replica has one zeroed sector in its 'index' file, for the first 96 MiB.
Expected: those blocks are repaired. --control leaves the file system alone.
"""
import contextlib
import os
import signal
import sys
import threading
import time

from faulty_disk import run_with_disks

import nbd
from cluster import MIB, Cluster, flush_with_timeout, read_with_timeout, wait_until, write_with_timeout
from store_files import damage_entries, is_ring, list_table_sectors

DATA_SIZE, WRITE_SIZE = 96 * MIB, 32 * MIB


def fill_file_system(path, stop_event):
    """Take each block that becomes free, as a growing log file does, until stop_event is set."""
    with open(path, "wb") as file:
        while "--control" not in sys.argv and not stop_event.wait(0.001):
            for length in (MIB, 4096):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, length)


def run_scenario(cluster, disks):
    cluster.run_command("image", "create", "vm", "--size=512MiB")
    guest, data, filler = cluster.connect_export("host0", "vm"), os.urandom(DATA_SIZE), f"{disks['unit0a'].mount_point}/filler"
    for offset in range(0, DATA_SIZE, WRITE_SIZE):
        guest.pwrite(data[offset:offset + WRITE_SIZE], offset, nbd.CMD_FLAG_FUA)
    cluster.make_primary("unit0a")
    sector_offsets = [None] if is_ring(cluster.nodes["unit0b"]) else list_table_sectors(cluster.nodes["unit0b"], "index")
    stop_event = threading.Event()
    filler_thread = threading.Thread(target=fill_file_system, args=(filler, stop_event), daemon=True)
    filler_thread.start()
    time.sleep(1)
    for offset in range(DATA_SIZE, DATA_SIZE + 128 * MIB, WRITE_SIZE):  # Without a pause, in which the full replica could get in sync again.
        result = write_with_timeout(guest, data[:WRITE_SIZE], offset, 30, nbd.CMD_FLAG_FUA)
        if result != "ok" and not wait_until(lambda: flush_with_timeout(guest) == "ok", 3):
            break
    time.sleep(3)
    print("flush:", flush_with_timeout(guest), "; primary:", cluster.find_primary())
    cluster.stop_node("unit0a", signal.SIGTERM)
    stop_event.set()
    filler_thread.join()
    time.sleep(3)
    os.remove(filler)
    damage_entries(cluster.nodes["unit0b"], "index", data, sector_offsets[len(sector_offsets) // 2])
    cluster.start_node("unit0a")
    time.sleep(2)
    assert cluster.wait_for_health()
    lost_count = sum(read_with_timeout(guest, 4096, offset) != ("ok", data[offset:offset + 4096]) for offset in range(0, DATA_SIZE, 4096))
    print(*(line for line in cluster.read_log("unit0a", 0).splitlines() if "changed blocks" in line), sep="\n")
    print(f"{lost_count} unchanged blocks are unreadable")
    return lost_count > 0


run_with_disks(Cluster("--units=1", "--hosts=1", "--unit-size=1GiB", "--unit-replicas=2"), {"unit0a": (400 * MIB, "ext4")}, run_scenario)
