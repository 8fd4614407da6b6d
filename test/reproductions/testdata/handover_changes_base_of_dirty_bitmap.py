#!/usr/bin/python3
"""After an orderly agent restart, an NBD connection's dirty bitmap compares with another snapshot of the same name, and omits changed blocks.

Steps: take the snapshot vm1@base, write a block, and take vm1@next and vm1@copy. A backup program opens vm1@next with the bitmap of "base".
Run 'snapshot delete --force vm1@base', and rename vm1@copy to "base", as a rotation does. Restart the agent with SIGTERM, and query the bitmap.
Expected: the query fails or reports the block. --control does not restart the agent.
"""
import signal

import nbd
from cluster import KIB, MIB, Cluster
from go_client import run_main

IMAGE_SIZE, BLOCK_SIZE = 8 * MIB, 4 * KIB


def write_block(cluster: Cluster, pattern: int) -> None:
    handle = cluster.connect_export("host0", "vm1")
    handle.pwrite(bytes([pattern]) * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    handle.shutdown()


def count_dirty_bytes(handle: nbd.NBD) -> int:
    runs: list[int] = []
    handle.block_status(IMAGE_SIZE, 0, lambda context, offset, entries, error: runs.extend(entries))
    return sum(length for length, flags in zip(runs[::2], runs[1::2]) if flags)


def is_reproduced(is_control: bool) -> bool:
    with Cluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        cluster.run_command("image", "create", "vm1", "--size", str(IMAGE_SIZE))
        write_block(cluster, 0x41)
        cluster.run_command("snapshot", "create", "vm1@base")
        write_block(cluster, 0x42)
        for name in ("vm1@next", "vm1@copy"):
            cluster.run_command("snapshot", "create", name)
        reader = nbd.NBD()
        reader.set_export_name("vm1@next")
        reader.add_meta_context("qemu:dirty-bitmap:base")
        reader.connect_unix(cluster.nodes["host0"]["nbd_socket"])
        assert count_dirty_bytes(reader) == BLOCK_SIZE
        cluster.run_command("snapshot", "delete", "vm1@base", "--force")
        cluster.run_command("snapshot", "rename", "vm1@copy", "base")
        if not is_control:
            cluster.stop_node("host0", signal.SIGTERM)
            cluster.start_node("host0")
        try:
            dirty_bytes = count_dirty_bytes(reader)
        except nbd.Error as error:
            print("the query fails:", error.string)
            return False
        print(f"the bitmap has {dirty_bytes} dirty bytes, expected {BLOCK_SIZE}")
        return dirty_bytes < BLOCK_SIZE


run_main(is_reproduced)
