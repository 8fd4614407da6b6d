#!/usr/bin/python3
"""A reset of the mirror stream destroys the secondary's intact copies of saved blocks within 1 MiB of an unflushed write.

Steps: a guest saves 8 MiB, and later writes one block in each MiB without a flush. One sector of the primary's 'tags' file is zeroed.
The TCP connection of the stream is reset. No process stops, and the secondary's disk has no fault.
Expected: every block that was not overwritten is repaired from the secondary. --control leaves out the reset.
--two-bits flips two bits of one tag instead, as the fault bit-flip of promisecheck sometimes does.
"""
import os
import subprocess
import sys
import time

import nbd
from cluster import MIB, Cluster, read_with_timeout
from go_client import run_main
from store_files import damage_entries, get_store_path, list_table_sectors, write_file_range

DATA_SIZE = 8 * MIB


def flip_two_tag_bits(node):
    offsets, path = list_table_sectors(node, "tags"), get_store_path(node, "tags")
    offset = offsets[len(offsets) // 2] + 100
    write_file_range(path, offset, bytes([path.read_bytes()[offset] ^ 3]))


def main(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={DATA_SIZE}")
        handle, data = cluster.connect_export("host0", "vm"), os.urandom(DATA_SIZE)
        handle.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        cluster.make_primary("unit0a")
        mirror_address = cluster.query_json("status")["units"][0]["replicas"][1]["mirror_address"]
        time.sleep(5)
        for offset in range(0, DATA_SIZE, MIB):
            handle.pwrite(b"n" * 4096, offset)
        assert handle.pread(MIB, 4 * MIB)[:4096] == b"n" * 4096
        if "--two-bits" in sys.argv:
            flip_two_tag_bits(cluster.nodes["unit0a"])
        else:
            damage_entries(cluster.nodes["unit0a"], "tags", data)
        if not is_control:
            subprocess.run(["ss", "--kill", "--tcp", "dst", mirror_address], check=True, stdout=subprocess.DEVNULL)
        time.sleep(3)
        assert cluster.wait_for_health()
        lost_count = sum(read_with_timeout(handle, 4096, offset) != ("ok", data[offset:offset + 4096])
                         for offset in range(0, DATA_SIZE, 4096) if offset % MIB)
        print(f"{lost_count} unchanged blocks are unreadable; unit0a logged {cluster.read_log('unit0a', 0).count('is lost until')} as lost")
        return lost_count > 0


run_main(main)
