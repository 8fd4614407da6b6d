#!/usr/bin/python3
"""'unit add-replica' of a free slot says that the slot is not in the cluster description, and advises adding it there.

Steps: remove the replica unit0b. 'status' advises 'unit add-replica'. Run that for the free slot spare0, which the description has.
Expected: it succeeds, or its error does not deny that the description has the slot. --control names unit0b instead.
"""
from cluster import wait_until
from healing import HealingCluster
from load import run_main


def main(is_control: bool) -> bool:
    with HealingCluster(1) as cluster:
        cluster.make_primary("unit0a")
        cluster.run_command("healing", "pause")
        cluster.run_command("unit", "remove-replica", "unit0b")
        assert wait_until(lambda: "fencefs unit add-replica" in cluster.run_command("status", check=False), 60)
        error = cluster.run_with_input(b"", "unit", "add-replica", "unit0b" if is_control else "spare0").stderr.decode()
        print(error)
        return "is not in the cluster description" in error


run_main(main)
