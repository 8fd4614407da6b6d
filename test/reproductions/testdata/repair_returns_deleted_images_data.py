#!/usr/bin/python3
"""A repair undoes a deallocation that the secondary missed, so a new image reads the data of a deleted one.

Steps: a cluster runs 0.3.0~pre3. A guest saves 16 MiB. The secondary stops, and the image is deleted. A new image saves one block in each MiB.
One sector of the primary's 'index' reverts to its content before the deletion, as after a lost write.
All nodes restart with the new binary, the secondary last.
--first-write instead saves 128 MiB in the new image, and zeroes 256 KiB of 'index', as after a lost write of its new pages.
--two-tables is --first-write with only the new binary, and also zeroes those blocks' 'tags'.
Expected: each block reads as saved or gives an error. --control leaves out the lost write.
"""
import os
import signal
import sys
import time
from collections import Counter
from pathlib import Path

import nbd
from cluster import BINARY, KIB, MIB, Cluster, read_with_timeout
from earlier_release import build_release, restart_with_binary
from go_client import run_main

BLOCK_SIZE, DELETED_BLOCK = 4096, b"deleted!" * 512


def main(is_control):
    damages_tags = "--two-tables" in sys.argv
    is_first_write = "--first-write" in sys.argv or damages_tags
    if not damages_tags:
        sys.modules["cluster"].BINARY = build_release("52786e6")
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2", *["--unit-engine=log"] * damages_tags) as cluster:
        path = Path(cluster.nodes["unit0a"]["data_directory"], "store", "index")
        if not is_first_write:
            cluster.run_command("image", "create", "deleted", "--size=16MiB")
            guest = cluster.connect_export("host0", "deleted")
            guest.pwrite(DELETED_BLOCK * 4096, 0, nbd.CMD_FLAG_FUA)
            guest.shutdown()
        cluster.make_primary("unit0a")
        cluster.stop_node("unit0b", signal.SIGTERM)
        old_content = path.read_bytes()
        if not is_first_write:
            time.sleep(2)
            cluster.run_command("image", "delete", "deleted", "--force")
            time.sleep(4)
        data = bytearray(os.urandom(128 * MIB)) if is_first_write else bytearray(192 * MIB)
        cluster.run_command("image", "create", "vm", f"--size={len(data)}")
        guest, write_size = cluster.connect_export("host0", "vm"), MIB if is_first_write else BLOCK_SIZE
        for offset in range(0, len(data), MIB):
            data[offset:offset + BLOCK_SIZE] = os.urandom(BLOCK_SIZE)
            guest.pwrite(data[offset:offset + write_size], offset, nbd.CMD_FLAG_FUA)
        cluster.stop_node("unit0a", signal.SIGTERM)
        content = path.read_bytes()
        offsets = [offset for offset in range(4096, len(content), 512)
                   if (content if is_first_write else old_content)[offset:offset + 512].count(0) < 256 and content[offset:offset + 512] != old_content[offset:offset + 512]]
        if not is_control:
            with path.open("r+b") as table:
                offset = offsets[0 if is_first_write else len(offsets) // 2 + 1]
                os.pwrite(table.fileno(), bytes(256 * KIB) if is_first_write else old_content[offset:offset + 512], offset)
            if damages_tags:
                with path.with_name("tags").open("r+b") as table:
                    os.pwrite(table.fileno(), bytes(64 * KIB), 4096 + (offset - 4096) // 4)
        restart_with_binary(cluster, BINARY)
        print("healthy:", cluster.wait_for_health(20))
        guest = cluster.connect_export("host0", "vm")
        outcomes = Counter()
        for offset in range(0, len(data), BLOCK_SIZE):
            result, block = read_with_timeout(guest, BLOCK_SIZE, offset)
            names = {None: result, DELETED_BLOCK: "deleted image", bytes(BLOCK_SIZE): "zeros", bytes(data[offset:offset + BLOCK_SIZE]): "saved"}
            outcomes[names.get(block, "other data")] += 1
        print(dict(outcomes))
        return bool(outcomes.keys() - {"saved", "EIO"})


run_main(main)
