#!/usr/bin/python3
"""A source agent of 0.3.0~pre1 that returns just after the switchover still confirms its stop, and the guest runs with corrupt memory.

1-3. As in agent_restart_corrupts_migrating_guest --old-agent: a vhost-user guest reads area 1 into a buffer that the migration has sent.
4. The source's agent stops, and the migration completes. 'cont' on the destination waits for that agent, which starts a second later.
5. The guest writes the buffer to area 2 with fsync.

Expected: area 2 equals area 1, or the destination is refused. --control starts the agent before 'cont'.
FENCEFS_PRE1 may name a binary of 0.3.0~pre1.
"""
import os
import signal
import subprocess
import tempfile
import threading
import time

from cluster import MIB, wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_vhost_disk, run_main

AREA_MIB = 96


def is_reproduced():
    with GuestCluster("--units", "1", "--unit-size", "2GiB") as cluster:
        old_binary = os.environ.get("FENCEFS_PRE1")
        if not old_binary:
            build = tempfile.TemporaryDirectory()
            subprocess.run(f"git archive 855ef70 | tar -x -C {build.name} && go build -C {build.name} -trimpath ./cmd/fencefs", shell=True, check=True)
            old_binary = f"{build.name}/fencefs"
        cluster.nodes["host0"]["argv"][0] = old_binary
        cluster.restart_node("host0", signal.SIGTERM)
        assert wait_until(lambda: cluster.read_log("host0", 100).count("exporting images") == 2, 60)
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
        cluster.stop_node("host0", signal.SIGTERM)
        time.sleep(0.5)
        status = source.finish_migration(destination)
        print("migration:", status)
        if status != "completed":
            return False
        if IS_CONTROL:
            cluster.start_node("host0")
            assert wait_until(lambda: cluster.read_log("host0", 100).count(f"msg=attached node=host0 image=disk pid={source.process.pid}") == 2, 60)
        else:
            threading.Timer(1, cluster.start_node, ["host0"]).start()
        destination.execute_command("cont")
        source.kill()
        destination.start_script("echo > /tmp/second; timeout 30 sh -c 'until [ -e /tmp/copied ]; do sleep 0.1; done'")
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
