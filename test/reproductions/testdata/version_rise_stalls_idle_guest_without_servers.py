#!/usr/bin/python3
"""After an upgrade from 0.4.0, a guest that has been idle since cannot read its fetched, committed extents while no server answers.

The rise to cluster version 8 changes each host's CHAP secrets, and the units close its sessions. An idle agent keeps the old secrets.

1. A cluster of 0.4.0 is upgraded, except for host1. A guest on host0 saves a block.
2. host1 is upgraded, and the cluster version rises.
3. All servers are killed. The guest reads the block.

Expected: the read succeeds. --control also reads between steps 2 and 3. --release=PATH names a binary of 0.4.0.
"""
import signal
import sys
import time

from cluster import BINARY, Cluster, flush_with_timeout, read_with_timeout, wait_until, write_with_timeout
from disaster import SERVERS
from earlier_release import find_release
from load import run_main

BLOCK = b"x" * 4096


def upgrade_node(cluster: Cluster, name: str) -> None:
    cluster.stop_node(name, signal.SIGTERM)
    cluster.nodes[name]["argv"][0] = BINARY
    cluster.start_node(name)
    time.sleep(1.5)
    assert cluster.wait_for_health()


def is_reproduced(is_control: bool) -> bool:
    sys.modules["cluster"].BINARY = find_release("d11f8d10")
    with Cluster("--units=1", "--unit-replicas=2", "--hosts=2", "--unit-size=256MiB") as cluster:
        assert cluster.wait_for_health()
        cluster.run_command("image", "create", "vm", "--size=16MiB")
        for name in (*SERVERS, "unit0a", "unit0b", "host0"):
            upgrade_node(cluster, name)
        guest = cluster.connect_export("host0", "vm//guest")
        assert write_with_timeout(guest, BLOCK, 0, 60) == flush_with_timeout(guest, 60) == "ok"
        assert "version raised" not in cluster.run_command("events")

        upgrade_node(cluster, "host1")
        assert wait_until(lambda: "version raised" in cluster.run_command("events"), 60)
        time.sleep(3)
        assert not is_control or read_with_timeout(guest, len(BLOCK), 0, 60) == ("ok", BLOCK)
        primary = cluster.find_primary()

        for name in SERVERS:
            cluster.stop_node(name)
        result, data = read_with_timeout(guest, len(BLOCK), 0, 15)
        print("the read without servers:", result, cluster.read_log(primary, 2), sep="\n")
        return data != BLOCK


run_main(is_reproduced)
