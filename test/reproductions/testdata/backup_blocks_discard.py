#!/usr/bin/python3
"""After a backup, a large discard depends on the unit that holds the discarded blocks.

Steps: a guest saves 48 MiB; take a backup; apply the fault; the guest discards 40 MiB, flushes and reads.
Faults: --full fills the unit's file system; --corrupt flips a stored bit in the range; --stopped kills the unit; --leader kills the leader during the discard.
Expected: the discard completes within 15 s and frees its space. --control takes no backup.
"""
import os
import subprocess
import sys
import time

from cluster import MIB, Cluster, flush_with_timeout, read_with_timeout, wait_for_reply, write_with_timeout
from go_client import run_main


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=1GiB", mounts={"unit0": "300M"} if "--full" in sys.argv else None) as cluster:
        cluster.run_command("image", "create", "vm", "--size=512MiB")
        guest, data = cluster.connect_export("host0", "vm"), os.urandom(8 * MIB)
        for offset in range(0, 48 * MIB, len(data)):
            guest.pwrite(data, offset)
        guest.flush()
        if not is_control:
            cluster.run_command("backup", f"{cluster.directory}/metadata.backup")
        if "--full" in sys.argv:
            subprocess.run(["dd", "if=/dev/zero", f"of={cluster.nodes['unit0']['data_directory']}/filler", "bs=64k"], capture_output=True)
            for offset in range(48 * MIB, 512 * MIB, MIB):
                if write_with_timeout(guest, data[:MIB], offset) != "ok" or flush_with_timeout(guest) != "ok":
                    print("first rejected offset:", offset)
                    break
        if "--corrupt" in sys.argv:
            print("corrupt block count:", cluster.flip_stored_bit("unit0", data[:4096]))
        if "--stopped" in sys.argv:
            cluster.stop_node("unit0")
        leader, start_time = cluster.query_json("status")["leader"] if "--leader" in sys.argv else None, time.monotonic()
        cookie = guest.aio_trim(40 * MIB, 0)
        if leader:
            cluster.stop_node(leader)
        result = wait_for_reply(guest, cookie, 15)
        print(f"discard: {result} after {time.monotonic() - start_time:.2f} s", cluster.run_command("image", "list"))
        read_result, content = read_with_timeout(guest, 32 * MIB, 0, 5)
        print("read:", read_result, "flush:", flush_with_timeout(guest, 5))
        return result != "ok" or read_result == "ok" and content != bytes(32 * MIB)


run_main(reproduce_fault)
