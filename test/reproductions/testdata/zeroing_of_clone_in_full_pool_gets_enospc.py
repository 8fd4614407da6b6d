#!/usr/bin/python3
"""In a full pool, a clone's NO_HOLE zeroing gets ENOSPC on a range that the clone has already overwritten.

Steps: a guest overwrites all of a clone. Another image fills the pool. The guest overwrites 4 MiB again, and zeroes them with NO_HOLE.
Expected: both succeed, because they need no new block. --control uses an ordinary image instead of a clone.
"""
import nbd
from cluster import MIB, wait_for_reply, write_with_timeout
from load import run_main
from snapshot_cluster import SnapshotCluster, write_range

IMAGE_SIZE, RANGE_SIZE = 8 * MIB, 4 * MIB


def preallocate_range(handle: nbd.NBD, length: int, offset: int) -> str:
    return wait_for_reply(handle, handle.aio_zero(length, offset, flags=nbd.CMD_FLAG_NO_HOLE), 60)


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=128MiB") as cluster:
        cluster.run_command("image", "create", "template", f"--size={IMAGE_SIZE}")
        cluster.write_image("template", b"a" * IMAGE_SIZE)
        cluster.run_command("snapshot", "create", "template@v1")
        cluster.run_command("image", *(("create", "vm", f"--size={IMAGE_SIZE}") if is_control else ("clone", "template@v1", "vm")))
        guest = cluster.connect_export("host0", "vm//guest")
        write_range(guest, b"b" * IMAGE_SIZE)
        guest.flush()
        cluster.run_command("image", "create", "filler", "--size=128MiB")
        filler, offset = cluster.connect_export("host0", "filler"), 0
        while preallocate_range(filler, MIB, offset) == "ok":
            offset += MIB
        results = [write_with_timeout(guest, b"c" * RANGE_SIZE, 0, 60, nbd.CMD_FLAG_FUA), preallocate_range(guest, RANGE_SIZE, 0)]
        print("overwrite and zeroing:", results)
        return results != ["ok", "ok"]


run_main(main)
