#!/usr/bin/python3
"""An agent that stops in order leaves the layout of an image whose close is still freeing unused ranges.

The close waits up to 3 s for that, and the agent only 2 s for the close.

Steps: on each of 8 images, a guest zeroes 1,000 ranges of 1 MiB, flushes and closes. The agent, the servers and a unit without a mirror
then get SIGTERM, each after the previous one's exit. Every runtime directory is erased, as by a reboot, and every node starts again.
Expected: the agent has returned its layouts, so the unit serves without 'recover --apply'. --control zeroes with NO_HOLE.
"""
import signal

import nbd
from cluster import MIB
from deployment import Deployment
from load import run_main

IMAGE_NAMES, RANGE_COUNT, STRIDE = [f"vm{index}" for index in range(8)], 1000, 2 * MIB


def zero_ranges(cluster: Deployment, name: str, flags: int) -> nbd.NBD:
    cluster.run_command("image", "create", name, f"--size={RANGE_COUNT * STRIDE}")
    handle = cluster.connect_export("host0", f"{name}//guest")
    handle.zero(RANGE_COUNT * STRIDE, 0, nbd.CMD_FLAG_NO_HOLE)
    for offset in range(0, RANGE_COUNT * STRIDE, STRIDE):
        handle.zero(MIB, offset, flags)
    handle.pwrite(b"x" * 4096, MIB)
    handle.flush()
    return handle


def main(is_control: bool) -> bool:
    with Deployment(replica_counts=(1,), host_count=1, unit_size="32GiB") as cluster:
        for handle in [zero_ranges(cluster, name, nbd.CMD_FLAG_NO_HOLE if is_control else 0) for name in IMAGE_NAMES]:
            handle.shutdown()
        cluster.stop_node("host0", signal.SIGTERM)
        print("layouts after the agent's exit:", sum(len(cluster.query_json("image", "info", name)["layouts"] or ()) for name in IMAGE_NAMES))
        names = ["host0", *cluster.list_nodes("server"), "unit0a"]
        for name in names[1:]:
            cluster.stop_node(name, signal.SIGTERM)
        for name in names:
            cluster.erase_directories(name, ["runtime_directory"])
            cluster.start_node(name)
        if cluster.wait_for_health(30):
            return False
        print(cluster.summarize_status())
        return True


run_main(main)
