#!/usr/bin/python3
"""After a power loss during destaging, a ring cannot rebuild a lost page of its table, and intact saved blocks give EIO.

Steps: a guest saves 1 MiB. The unit destages it, and the sync of the home file is slow (strace). Meanwhile the guest saves 8 of the
blocks again. The unit loses power. Both copies of that region's page are zeroed, and no data is damaged. The unit starts, and idles.
Expected: the page is rebuilt from the data and the log, and the guest reads every block.
--control kills the unit instead of cutting its power.
"""
import os
import shutil
import struct
import subprocess
import sys
import time

from faulty_disk import FaultyDisk, run_with_disks

import nbd
from cluster import MIB, Cluster, read_with_timeout, wait_until
from store_files import BLOCK_SIZE, RING_REGION_SIZE, RING_TABLES, Node, get_store_path, read_stored_blocks, write_file_range

# The background pass over the table restores 64 pages a second. It needs 30 s for those before the damaged one.
EARLIER_REGION_COUNT, SYNC_DELAY_MICROSECONDS = 2000, 3_000_000
DATA_OFFSET = EARLIER_REGION_COUNT * 2 * MIB


def read_cursors(node: Node) -> tuple[int, int, int]:
    """Return the positions of the tail, the sweep and the durable head in the checkpoint."""
    return struct.unpack_from("<QQQ", get_store_path(node, "checkpoint-2").read_bytes(), 40)


def wait_for_empty_log(node: Node) -> None:
    time.sleep(2)  # A checkpoint is written each second.
    assert wait_until(lambda: len(set(read_cursors(node))) == 1, 60)


def find_home_offset(node: Node, block: bytes) -> int | None:
    return next((offset for offset, stored in read_stored_blocks(get_store_path(node, "home-00000")).items() if stored == block), None)


def run_scenario(cluster: Cluster, disks: dict[str, FaultyDisk]) -> bool:
    node, disk, data = cluster.nodes["unit0"], disks["unit0"], bytearray(os.urandom(MIB))
    cluster.run_command("image", "create", "vm", f"--size={DATA_OFFSET + MIB}")
    guest = cluster.connect_export("host0", "vm")
    for offset in range(0, DATA_OFFSET, 2 * MIB):
        guest.pwrite(os.urandom(BLOCK_SIZE), offset)
    for _ in range(400):  # The log wraps, so its commits no longer commit the file system's journal.
        guest.pwrite(os.urandom(MIB), 0, nbd.CMD_FLAG_FUA)
    wait_for_empty_log(node)
    empty_position = read_cursors(node)[0]
    tracer = subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-p", str(node["pid"]), "-P", get_store_path(node, "home-00000"), "-e", "trace=fsync,fdatasync",
                               "-e", f"inject=fsync,fdatasync:delay_enter={SYNC_DELAY_MICROSECONDS}"], stderr=subprocess.PIPE)
    cluster.children.append(tracer)
    tracer.stderr.readline()
    guest.pwrite(data, DATA_OFFSET, nbd.CMD_FLAG_FUA)
    assert wait_until(lambda: find_home_offset(node, data[-BLOCK_SIZE:]), 60)
    page_offset = find_home_offset(node, data[-BLOCK_SIZE:]) // RING_REGION_SIZE * BLOCK_SIZE
    data[-8 * BLOCK_SIZE:] = os.urandom(8 * BLOCK_SIZE)
    guest.pwrite(data[-8 * BLOCK_SIZE:], DATA_OFFSET + MIB - 8 * BLOCK_SIZE, nbd.CMD_FLAG_FUA)
    assert wait_until(lambda: read_cursors(node)[1] > empty_position, 60)  # Otherwise the start repeats the sweep before it destages.
    if "--control" not in sys.argv:
        disk.cut_power()
    cluster.stop_node("unit0")
    tracer.wait()
    if "--control" not in sys.argv:
        disk.restore_power()
        shutil.rmtree(node["runtime_directory"], ignore_errors=True)
    print(f"page {page_offset // BLOCK_SIZE}; the home file has the destaged blocks: {find_home_offset(node, data[:BLOCK_SIZE]) is not None}")
    for name in RING_TABLES:
        write_file_range(get_store_path(node, name), page_offset, bytes(BLOCK_SIZE))
    cluster.start_listening_unit("unit0")
    wait_for_empty_log(node)
    results = [read_with_timeout(guest, BLOCK_SIZE, DATA_OFFSET + offset, 30) for offset in range(0, MIB, BLOCK_SIZE)]
    failures = [result for index, (result, block) in enumerate(results) if block != data[index * BLOCK_SIZE:][:BLOCK_SIZE]]
    print(f"{len(failures)} of {len(results)} saved blocks are not returned: {set(failures)}", cluster.read_log("unit0"), sep="\n")
    return bool(failures)


run_with_disks(Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=8GiB", "--unit-engine=ring"), {"unit0": (600 * MIB, "ext4")}, run_scenario)
