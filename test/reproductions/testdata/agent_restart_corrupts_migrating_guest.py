#!/usr/bin/python3
"""A restart of the source's agent during a live migration corrupts the data that a vhost-user guest has read.

1. A guest on vhost-user runs 'dd iflag=direct bs=96M', which copies area 0 and then area 1 of its disk through one buffer into a pipe.
2. A live migration starts, and sends most of the guest's memory while the buffer holds area 0.
3. dd reads area 1 into the buffer. The agent completes the read, and marks the pages in the dirty log.
4. The source's agent restarts (SIGTERM, as in an upgrade; SIGKILL with --kill; --keeper also kills 'keep-connections'; --dead leaves both down). The guest's disk works again.
5. The migration completes. On the destination, the guest writes the content of the pipe to area 2 with fsync.

Expected: area 2 equals area 1, or the migration is refused. --control leaves out step 4.
"""
import contextlib
import glob
import os
import signal
import sys

from cluster import MIB, wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_vhost_disk, run_main

AREA_MIB = 96


def is_reproduced():
    with GuestCluster("--units", "1", "--unit-size", "2GiB") as cluster:
        cluster.run_command("image", "create", "disk", "--size", "512MiB")
        areas = [os.urandom(AREA_MIB * MIB) for _ in range(2)]
        handle = cluster.connect_export("host0", "disk")
        for offset in range(0, 2 * AREA_MIB * MIB, 8 * MIB):
            handle.pwrite(areas[offset // (AREA_MIB * MIB)][offset % (AREA_MIB * MIB):][:8 * MIB], offset)
        handle.flush()
        handle.shutdown()
        paths = [cluster.attach_image(host, "disk") for host in ("host0", "host1")]

        source = Machine(cluster, format_vhost_disk(paths[0]))
        wait_for_sectors = "until [ $(awk '{ print $3 }' /sys/block/vda/stat) -ge %d -a $(awk '{ print $9 }' /sys/block/vda/stat) = 0 ]; do sleep 0.1; done"
        source.run_script(f"""mkfifo /tmp/pipe /tmp/first /tmp/second
            dd if=/dev/vda iflag=direct bs={AREA_MIB}M count=2 > /tmp/pipe 2> /dev/null &
            (read line < /tmp/first; dd bs=64k count={AREA_MIB * 16} iflag=fullblock of=/dev/null
             read line < /tmp/second; dd bs=64k iflag=fullblock of=/dev/vda seek={2 * AREA_MIB * 16} conv=fsync && touch /tmp/copied) < /tmp/pipe > /dev/null 2>&1 &
            {wait_for_sectors % (AREA_MIB * 2048)}""")

        destination = Machine(cluster, format_vhost_disk(paths[1]), is_incoming=True)
        source.start_migration(destination, 32 * MIB)
        if not wait_until(lambda: source.execute_command("query-migrate").get("ram", {}).get("normal-bytes", 0) > 150 * MIB, 60):
            raise RuntimeError("the migration has not sent 150 MiB after 60 s")
        source.set_bandwidth(100 << 10)
        source.run_script(f"echo > /tmp/first; {wait_for_sectors % (AREA_MIB * 4096)}")
        if source.execute_command("query-migrate")["status"] != "active":
            raise RuntimeError("the migration has ended before step 4")
        if {"--dead", "--keeper"} & set(sys.argv) and not IS_CONTROL:
            (keeper_id,) = [int(child) for path in glob.glob(f"/proc/{cluster.nodes['host0']['pid']}/task/*/children") for child in open(path).read().split()]
            cluster.stop_node("host0")
            with contextlib.suppress(ProcessLookupError):
                os.kill(keeper_id, signal.SIGKILL)
            if "--keeper" in sys.argv:
                cluster.start_node("host0")
        elif not IS_CONTROL:
            cluster.restart_node("host0", signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        if "--dead" not in sys.argv:
            source.run_script("dd if=/dev/vda of=/dev/null iflag=direct bs=4k count=1")
        status = source.finish_migration(destination)
        print("migration:", status)
        if status != "completed":
            return False
        source.kill()
        destination.execute_command("cont")
        destination.start_script("echo > /tmp/second; timeout 60 sh -c 'until [ -e /tmp/copied ]; do sleep 0.1; done'")
        if destination.wait_for_script()[0]:
            print("the destination has been refused:", destination.read_log())
            return False
        print("I/O errors in the guest's log:", destination.run_script("dmesg | grep -ci 'i/o error' || true"))

        handle = cluster.connect_export("host1", "disk//readonly")
        copy = b"".join(handle.pread(8 * MIB, 2 * AREA_MIB * MIB + offset) for offset in range(0, AREA_MIB * MIB, 8 * MIB))
        wrong_offsets = [offset for offset in range(0, len(copy), 4096) if copy[offset:offset + 4096] != areas[1][offset:offset + 4096]]
        stale_count = sum(copy[offset:offset + 4096] == areas[0][offset:offset + 4096] for offset in wrong_offsets)
        print(f"{len(wrong_offsets)} of {len(copy) // 4096} blocks of the saved copy are wrong; {stale_count} of them have the buffer's earlier content")
        return bool(wrong_offsets)


run_main(is_reproduced)
