#!/usr/bin/python3
"""A server that reboots while another is down stalls first writes, although a majority runs.

Steps: one follower is killed. The leader is killed, loses its runtime directory as in a reboot, and starts. A guest writes a hole.
With --replica, a unit's secondary and primary are killed together, and the primary reboots.
Expected: the write completes within 30 s. --control keeps the runtime directory.
"""
import sys

import nbd
from cluster import MIB, Cluster, write_with_timeout
from disaster import empty_directories, list_servers_by_role
from go_client import run_main


def main(is_control):
    with Cluster("--servers=3", "--units=1", "--unit-replicas=2", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=256MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"x" * 4096, 0, nbd.CMD_FLAG_FUA)
        assert cluster.wait_for_health()
        if "--replica" in sys.argv:
            replicas = cluster.query_json("status")["units"][0]["replicas"]
            dead, rebooted = (replica["name"] for replica in sorted(replicas, key=lambda replica: replica["primary"]))
        else:
            rebooted, dead, _ = list_servers_by_role(cluster)
        cluster.stop_node(rebooted)
        cluster.stop_node(dead)
        if not is_control:
            empty_directories(cluster, rebooted, "runtime_directory")
        cluster.start_node(rebooted)
        result = write_with_timeout(guest, b"y" * 4096, 128 * MIB, 30, nbd.CMD_FLAG_FUA)
        print("write:", result)
        assert result in ("ok", "timeout")
        return result == "timeout"


run_main(main)
