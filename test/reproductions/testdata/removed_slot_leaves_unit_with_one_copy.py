#!/usr/bin/python3
"""After 'unit remove-replica' of a slot that healing has added, no advised command gives the unit a second copy, although that slot is intact.

Steps: healing replaces unit0b, which stays down, with the only free slot. The operator removes that replica, and then runs the
'unit add-replica' and the 'disk erase' that 'status' advises.
Expected: one of them succeeds, and the pair is in sync again.
--control leaves out the replacement, so the removed replica is unit0b, and the cluster has no free slot.
"""
from cluster import wait_until
from healing import HealingCluster
from load import run_main


def main(is_control: bool) -> bool:
    with HealingCluster(1) as cluster:
        cluster.make_primary("unit0a")
        cluster.stop_node("spare0" if is_control else "unit0b")
        name = "unit0b" if is_control else cluster.wait_for_replacement("unit0b")
        cluster.run_command("unit", "remove-replica", name)
        assert wait_until(lambda: f"slot {name} keeps a copy" in cluster.run_command("status", check=False), 60)
        print(cluster.run_command("status", check=False))
        for command in (("unit", "add-replica", name), ("disk", "erase", name)):
            result = cluster.run_with_input(b"", *command)
            print(*command, result.stderr.decode())
            if result.returncode == 0:
                break
        return not wait_until(lambda: [replica["in_sync"] for replica in cluster.list_replicas()] == [True, True], 30)


run_main(main)
