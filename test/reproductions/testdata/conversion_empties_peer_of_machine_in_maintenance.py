#!/usr/bin/python3
"""A running conversion moves the primary to a machine in maintenance, and empties the other replica.

Steps: 'unit convert' has rebuilt the secondary of a pair, and verifies both replicas again. 'machine maintenance enter' succeeds
for the secondary's machine. A little later the operator stops that machine, and the guest reads.
Expected: the conversion waits for the end of the maintenance, and the guest reads its data.
--control cancels the conversion before the maintenance.
--failed-disk marks the secondary's disk as failed instead, with no free slot, and then destroys it.
"""
import os
import subprocess
import sys

from cluster import BINARY, MIB, read_with_timeout, wait_until
from disaster import describe_read, destroy_node
from healing import HealingCluster
from load import run_main

DATA_SIZE, RESYNC_RATE_MIB = 96 * MIB, 8


def main(is_control: bool) -> bool:
    with HealingCluster(1, "--unit-engine=log", "--healing-timeout=10m") as cluster:
        cluster.stop_node("spare0")
        for name in ("unit0a", "unit0b"):
            cluster.limit_resync_rate(name, RESYNC_RATE_MIB)
            assert cluster.wait_for_health()
        cluster.make_primary("unit0a")
        cluster.run_command("image", "create", "vm", f"--size={DATA_SIZE}")
        cluster.write_image("vm", saved_data := os.urandom(DATA_SIZE))
        guest = cluster.connect_export("host0", "vm")
        cluster.children.append(subprocess.Popen([BINARY, "unit", "convert", "unit0"], env=cluster.get_environment(), stdout=subprocess.DEVNULL))
        assert wait_until(lambda: [(replica.get("engine"), replica["in_sync"]) for replica in cluster.list_replicas()] == [("log", True), ("ring", True)], 180)
        if is_control:
            cluster.run_command("unit", "convert", "unit0", "--cancel")
        if "--failed-disk" in sys.argv:
            cluster.run_command("disk", "fail", "unit0b")
        else:
            cluster.run_command("machine", "maintenance", "enter", "unit0b")
        wait_until(lambda: cluster.list_replicas()[1].get("engine") == "ring" and cluster.find_primary() == "unit0b", 3 * DATA_SIZE / MIB / RESYNC_RATE_MIB)
        print(cluster.run_command("status", check=False))
        if "--failed-disk" in sys.argv:
            destroy_node(cluster, "unit0b")
        else:
            cluster.stop_node("unit0b")
        result, data = read_with_timeout(guest, MIB, 0, 30)
        print("read:", describe_read(result, data, saved_data[:MIB]))
        return data != saved_data[:MIB]


run_main(main)
