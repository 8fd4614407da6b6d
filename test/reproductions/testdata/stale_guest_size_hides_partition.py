#!/usr/bin/python3
"""After a resize on an agent of an earlier release, a migrated vhost-user guest's driver reads an outdated size, and drops a partition.

1. A guest boots with 64 MiB on host0, and migrates to host1, whose agent is of an earlier release.
2. The image grows to 128 MiB. The guest sees that, and creates a partition in the new half.
3. It migrates back while it has no driver for the disk, as early in a boot, and then loads the driver.

Expected: the guest has the partition. --control: both agents are current.
"""
import signal
import struct

from cluster import MIB, wait_until
from earlier_release import build_release
from guests import IS_CONTROL, GuestCluster, Machine, format_vhost_disk, run_main

EARLIER_COMMIT = "855ef70"
PARTITION_ENTRY = struct.pack("<4xB3xII", 0x83, 80 * MIB // 512, 32 * MIB // 512).ljust(64, b"\0") + b"\x55\xaa"


def migrate_guest(cluster, source, disk):
    destination = Machine(cluster, disk, is_incoming=True)
    source.start_migration(destination, 8 << 30)
    assert source.finish_migration(destination) == "completed"
    destination.execute_command("cont")
    source.kill()
    return destination


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        if not IS_CONTROL:
            cluster.nodes["host1"]["argv"][0] = build_release(EARLIER_COMMIT)
            cluster.restart_node("host1", signal.SIGTERM)
        cluster.run_command("image", "create", "disk", "--size=64MiB")
        disks = [format_vhost_disk(cluster.attach_image(host, "disk")) for host in ("host0", "host1")]
        guest = migrate_guest(cluster, Machine(cluster, disks[0]), disks[1])
        cluster.run_command("image", "resize", "disk", "--size=128MiB")
        assert wait_until(lambda: guest.run_script("blockdev --getsize64 /dev/vda") == str(128 * MIB), 70)
        escaped_entry = "".join(f"\\{byte:03o}" for byte in PARTITION_ENTRY)
        guest.run_script(f"printf '{escaped_entry}' | dd of=/dev/vda bs=1 seek=446 conv=fsync; blockdev --rereadpt /dev/vda; "
                         "echo saved | dd of=/dev/vda1 conv=fsync; grep vda1 /proc/partitions; rmmod virtio_blk; dmesg -c")
        guest = migrate_guest(cluster, guest, disks[0])
        print(guest.run_script("for module in /modules/*; do insmod $module 2> /dev/null || true; done; sleep 3; dmesg | grep vda"))
        return "vda1" not in guest.run_script("cat /proc/partitions")


run_main(is_reproduced)
