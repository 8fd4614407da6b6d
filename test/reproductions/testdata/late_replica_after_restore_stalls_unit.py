#!/usr/bin/python3
"""After a restore with --lost-replica, that replica's unit stays out of service if a server and another replica are some seconds late.

Steps: of two pairs, one has had a resynchronization. All servers and its secondary are lost. Restore with --lost-replica.
A replica of the other pair is paused until 3 s after the election. One empty server rejoins only after the election, as in late_server_after_restore_stalls_unit.
Expected: the unit returns to service, since all servers and three of four replicas answer. --control pauses no replica.
"""
import os
import signal
import time

from deployment import Deployment
from cluster import wait_until
from load import run_main


def main(is_control: bool) -> bool:
    with Deployment(replica_counts=(2, 2), host_count=1, unit_size="256MiB") as cluster:
        cluster.stop_node("unit0b", signal.SIGTERM)
        assert wait_until(lambda: '"healthy": false' in cluster.run_command("status", "--json", check=False), 60)
        cluster.start_listening_unit("unit0b")
        cluster.make_primary("unit0a")
        cluster.run_command("image", "create", "vm", "--size=1MiB")  # Its reply waits until the archive has the resynchronization.
        cluster.destroy_servers()
        cluster.stop_node("unit0b")
        cluster.run_command("server", "restore", "--config", cluster.nodes["server0"]["config"], "--lost-replica=unit0b")
        if not is_control:
            cluster.signal_node("unit1b", signal.SIGSTOP)
        for name in cluster.list_nodes("server"):
            os.remove(cluster.nodes[name]["log"])
            cluster.start_node(name)
        assert wait_until(lambda: "founding a cluster" in cluster.read_log("server0", 0) and "vote_floor=" in cluster.read_log("server1", 0), 60)
        cluster.stop_node("server2")
        cluster.erase_directories("server2")
        assert wait_until(lambda: "became the leader" in cluster.read_log("server0", 0) + cluster.read_log("server1", 0), 60)
        cluster.start_node("server2")
        time.sleep(3)
        cluster.signal_node("unit1b", signal.SIGCONT)
        is_in_service = wait_until(lambda: cluster.run_command("unit", "list", check=False).count("in service") == 2, 45)
        print(cluster.run_command("status", check=False), cluster.run_command("recover", check=False))
        return not is_in_service


run_main(main)
