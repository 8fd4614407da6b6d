#!/usr/bin/python3
"""After an upgrade, a corrupt block is repaired with a stale version of equal CRC, because a flush had overtaken its write on the way to the secondary.

Steps: release 0.4.0 has a pair with the log engine. Its mirror link is slower than a guest, which overwrites blocks that contain their own CRC.
Two other guests flush, and the secondary is killed when they have. The guest's writes are saved on the primary. Another image is overwritten until the log has lost records.
The primary is killed, and two bits of each of those blocks are flipped on it. Every node starts with this release.
Expected: each block has its saved version, or gives EIO.
--control leaves the link fast. --whole-log omits the overwrites of the other image. --release=PATH names a binary of 0.4.0.
"""
import os
import re
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import cluster as cluster_module
import nbd
from checksum_blocks import BLOCK_SIZE, create_block, get_label
from cluster import BINARY, KIB, MIB, Cluster, read_with_timeout, wait_until
from earlier_release import find_release, restart_with_binary
from load import run_main

if "IN_PRIVATE_NAMESPACES" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-u", *sys.argv], dict(os.environ, IN_PRIVATE_NAMESPACES="1"))

IMAGE_SIZE, PROBE_INTERVAL = 32 * MIB, 64 * KIB


def create_chunk(label: str) -> bytes:
    return (create_block(label) + os.urandom(PROBE_INTERVAL - BLOCK_SIZE)) * (MIB // PROBE_INTERVAL)


def limit_mirror_link(cluster: Cluster, name: str) -> None:
    port = re.findall(r"mirror_address = .*:(\d+)", Path(cluster.nodes[name]["config"]).read_text())[0]
    for command in ("qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 30mbit quantum 65536",
                    f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1"):
        subprocess.run(["tc", *command.split()], check=True)


def main(is_control: bool) -> bool:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster_module.BINARY, old_chunk, new_chunk = find_release("d11f8d10"), create_chunk("stale"), create_chunk("saved")
    with Cluster("--servers=1", "--units=1", "--hosts=3", "--unit-size=256MiB", "--unit-replicas=2", "--unit-engine=log") as cluster:
        for index, size in enumerate((IMAGE_SIZE, MIB, MIB)):
            cluster.run_command("image", "create", f"vm{index}", f"--size={size}")
        cluster.make_primary("unit0a")
        guest, *other_guests = (cluster.connect_export(f"host{index}", f"vm{index}") for index in range(3))
        for offset in range(0, IMAGE_SIZE, MIB):
            guest.pwrite(old_chunk, offset, nbd.CMD_FLAG_FUA)
        for flags in (nbd.CMD_FLAG_FUA, 0):
            for other_guest in other_guests:
                other_guest.pwrite(os.urandom(BLOCK_SIZE), 0, flags)

        if not is_control:
            limit_mirror_link(cluster, "unit0b")
        deadline = time.monotonic() + 0.5  # The primary's backlog is then full, and a write waits for space in it.
        for offset in range(0, IMAGE_SIZE, MIB):
            guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(new_chunk)), offset)
        while time.monotonic() < deadline:
            guest.poll(10)
        for other_guest in other_guests:
            cookie = other_guest.aio_flush()
            other_guest.poll(50)
        while not other_guest.aio_command_completed(cookie):
            guest.poll(1)
            other_guest.poll(1)
        cluster.stop_node("unit0b")
        while guest.aio_in_flight():
            guest.poll(100)
        guest.flush()
        assert guest.pread(IMAGE_SIZE, 0) == new_chunk * (IMAGE_SIZE // MIB)
        guest.shutdown()

        if "--whole-log" not in sys.argv:
            for _ in range(300):
                other_guest.pwrite(os.urandom(MIB), 0, nbd.CMD_FLAG_FUA)
            time.sleep(10)  # The idle store releases its free segments.
        cluster.stop_node("unit0a")
        assert cluster.flip_stored_bit("unit0a", new_chunk[:BLOCK_SIZE], 2)
        synchronization_count = cluster.read_log("unit0a", 0).count("mirror synchronized")
        cluster_module.BINARY = BINARY
        restart_with_binary(cluster, BINARY)
        assert wait_until(lambda: cluster.read_log("unit0a", 0).count("mirror synchronized") > synchronization_count, 120)
        reader = cluster.connect_export("host0", "vm0//readonly")
        replies = (read_with_timeout(reader, BLOCK_SIZE, offset, 30) for offset in range(0, IMAGE_SIZE, PROBE_INTERVAL))
        counts = Counter(get_label(data) if result == "ok" else result for result, data in replies)
        print("blocks by their content:", dict(counts))
        return counts["stale"] > 0


run_main(main)
