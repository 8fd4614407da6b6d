#!/usr/bin/python3
"""A restore undoes a flushed discard from 30 s before the servers were lost. The README admits about a second.

Steps: an image of 12 GiB lies on a third-party unit that zeroes 100 MiB/s. Take a backup. The guest discards the image and flushes.
30 s later every server loses its disk. Restore, and read the image.
Expected: it reads as zeros. --control does not limit the rate. --shrink uses 'image resize --allow-shrink' in place of the discard.
"""
import sys
import time

from background_zeroing_stalls_relocation import add_target, allocate_large_image, is_throttled
from cluster import GIB, MIB, Cluster
from disaster import SERVERS, destroy_node, restore_backup
from go_client import run_main


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        backup_path = f"{cluster.directory}/metadata.backup"
        add_target(cluster)
        guest = allocate_large_image(cluster)
        cluster.run_command("backup", backup_path)
        time.sleep(3)
        if not is_control:
            is_throttled.set()
        if "--shrink" in sys.argv:
            cluster.run_command("image", "resize", "large", "--size=4KiB", "--allow-shrink", "--force")
            cluster.run_command("image", "resize", "large", "--size=12GiB")
        else:
            for offset in range(0, 12 * GIB, 2 * GIB):
                guest.trim(2 * GIB, offset)
            guest.flush()
        time.sleep(30)
        for name in SERVERS:
            destroy_node(cluster, name)
        is_throttled.clear()
        assert restore_backup(cluster, backup_path)
        reader = cluster.connect_export("host0", "large//readonly")
        offsets = range(32 * MIB, 12 * GIB, 32 * MIB)
        stale_count = sum(any(reader.pread(4096, offset)) for offset in offsets)
        print(f"{stale_count} of {len(offsets)} discarded blocks show their earlier data")
        return stale_count > 0


run_main(reproduce_fault)
