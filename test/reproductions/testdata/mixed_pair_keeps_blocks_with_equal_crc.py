#!/usr/bin/python3
"""A pair keeps its data while one replica has CRCs and the other keyed checksums, and still repairs a block of release 0.4.0 afterwards.

Steps: a pair runs 0.4.0. Its replicas are upgraded one at a time. In each combination, a guest saves blocks that end with their own CRC-32C,
and reads all blocks from either replica. Then both replicas stop, one bit of the oldest block flips on the primary, and both start again.
Expected: every read returns the saved block. --release=PATH names a binary of 0.4.0.
"""
import signal
import sys

import nbd
from checksum_blocks import BLOCK_SIZE, create_block
from cluster import BINARY, STORE_ENGINE, Cluster, read_with_timeout, wait_until
from earlier_release import build_release
from load import run_main

REPLICA_NAMES = ("unit0a", "unit0b")


def wait_for_new_epoch(cluster: Cluster, name: str, start_count: int) -> None:
    assert wait_until(lambda: count_synchronizations(cluster) > start_count, 60), cluster.read_log(name)
    assert cluster.wait_for_health()


def count_synchronizations(cluster: Cluster) -> int:
    return sum(cluster.read_log(name, 0).count("mirror synchronized") for name in REPLICA_NAMES)


def main(_: bool) -> bool:
    sys.modules["cluster"].BINARY = next((word.removeprefix("--release=") for word in sys.argv if word.startswith("--release=")), None) or build_release("d11f8d10")
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2", f"--unit-engine={STORE_ENGINE or 'ring'}") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        guest, blocks, failures = cluster.connect_export("host0", "vm"), [], []

        def save_and_verify(stage: str) -> None:
            for name in REPLICA_NAMES + REPLICA_NAMES[:1]:
                cluster.make_primary(name)
                blocks.append(create_block(f"{stage}, saved by {name}, block {len(blocks)}"))
                guest.pwrite(blocks[-1], (len(blocks) - 1) * BLOCK_SIZE, nbd.CMD_FLAG_FUA)
                result, data = read_with_timeout(guest, len(blocks) * BLOCK_SIZE, 0, 60)
                if data != b"".join(blocks):
                    failures.append(f"{stage}, read from {name}: {result}")

        save_and_verify("0.4.0")
        for name in REPLICA_NAMES:
            cluster.stop_node(name, signal.SIGTERM)
            cluster.nodes[name]["argv"][0], start_count = BINARY, count_synchronizations(cluster)
            cluster.start_listening_unit(name)
            wait_for_new_epoch(cluster, name, start_count)
            save_and_verify(f"{name} is upgraded")

        for name in reversed(REPLICA_NAMES):
            cluster.stop_node(name, signal.SIGTERM)
        assert cluster.flip_stored_bit(REPLICA_NAMES[0], blocks[0])
        start_count = count_synchronizations(cluster)
        for name in REPLICA_NAMES:
            cluster.start_listening_unit(name)
        wait_for_new_epoch(cluster, REPLICA_NAMES[0], start_count)
        save_and_verify("after the corruption")
        print("failures:", failures)
        return bool(failures)


run_main(main)
