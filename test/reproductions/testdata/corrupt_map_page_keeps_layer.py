#!/usr/bin/python3
"""A corrupt map page on a unit without a mirror keeps its layer from being removed.

Steps: an image of 4 MiB gets a snapshot, and is overwritten. Two bits of one map page flip on the stopped unit. The snapshot and the image are deleted.
Expected: the unit has no layer after 30 s. --control leaves the page intact.
"""
import os
import signal
import struct
import time

import nbd
from cluster import MIB
from load import run_main
from snapshot_cluster import SnapshotCluster
from store_files import list_data_paths, read_stored_blocks

ENTRY_FLAG_MASK, OWNED_POOL_FLAGS, REGION_BLOCK_COUNT = 7, 7, 256
CHECKPOINT_TIMEOUT_SECONDS = 8


def is_map_page(block: bytes) -> bool:
    """Match the page of a region whose blocks are all in the pool: see docs/layers.md."""
    return all(entry & ENTRY_FLAG_MASK == OWNED_POOL_FLAGS for entry in struct.unpack_from(f"<{REGION_BLOCK_COUNT}Q", block))


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=4MiB")
        cluster.write_image("vm", os.urandom(4 * MIB))
        cluster.run_command("snapshot", "create", "vm@nightly")
        cluster.write_image("vm", os.urandom(4 * MIB))
        guest = cluster.connect_export("host0", "vm")
        guest.zero(MIB, 3 * MIB, nbd.CMD_FLAG_FUA)  # A checkpoint writes the pages within 5 s of freeing a block.
        guest.shutdown()
        time.sleep(CHECKPOINT_TIMEOUT_SECONDS)
        cluster.stop_node("unit0", signal.SIGTERM)
        pages = [block for path in list_data_paths(cluster.nodes["unit0"]) for block in read_stored_blocks(path).values() if is_map_page(block)]
        assert pages and (is_control or cluster.flip_stored_bit("unit0", pages[0], 2))
        cluster.start_listening_unit("unit0")
        assert cluster.wait_for_health()
        cluster.run_command("snapshot", "list", "vm")  # The unit recovers its layers, without which its metrics are 0.
        assert cluster.read_metric("unit0", "fencefs_unit_layers") > 0
        cluster.run_command("snapshot", "delete", "vm@nightly")
        cluster.run_command("image", "delete", "vm")
        is_removed = cluster.wait_for_layer_count("unit0", 0)
        print("layers:", int(cluster.read_metric("unit0", "fencefs_unit_layers")), cluster.query_json("status")["warnings"])
        return not is_removed


run_main(main)
