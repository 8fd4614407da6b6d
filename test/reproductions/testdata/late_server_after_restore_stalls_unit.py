#!/usr/bin/python3
"""After a restore with --lost-replica, that replica's unit stays out of service if the third server rejoins after the election.

Steps: of three pairs, one has had a resynchronization. All servers and its secondary are lost. Restore with --lost-replica.
One empty server rejoins only after the election. That is a race in any restore. To make it likely, that server is killed
once it has answered the others, and starts again with empty directories.
Expected: the unit returns to service, since all servers and five of six replicas answer. --control restores without the loss of the secondary.
"""
import os
import signal

from deployment import Deployment
from cluster import wait_until
from load import run_main


def main(is_control: bool) -> bool:
    with Deployment(replica_counts=(2, 2, 2), host_count=1, unit_size="256MiB") as cluster:
        cluster.stop_node("unit0b", signal.SIGTERM)
        assert wait_until(lambda: '"healthy": false' in cluster.run_command("status", "--json", check=False), 60)
        cluster.start_listening_unit("unit0b")
        cluster.make_primary("unit0a")
        cluster.run_command("image", "create", "vm", "--size=1MiB")  # Its reply waits until the archive has the resynchronization.
        cluster.destroy_servers()
        if not is_control:
            cluster.stop_node("unit0b")
        cluster.run_command("server", "restore", "--config", cluster.nodes["server0"]["config"], *["--lost-replica=unit0b"] * (not is_control))
        for name in cluster.list_nodes("server"):
            os.remove(cluster.nodes[name]["log"])
            cluster.start_node(name)
        assert wait_until(lambda: "founding a cluster" in cluster.read_log("server0", 0) and "vote_floor=" in cluster.read_log("server1", 0), 60)
        cluster.stop_node("server2")
        cluster.erase_directories("server2")
        assert wait_until(lambda: "became the leader" in cluster.read_log("server0", 0) + cluster.read_log("server1", 0), 60)
        cluster.start_node("server2")
        is_in_service = wait_until(lambda: cluster.run_command("unit", "list", check=False).count("in service") == 3, 30)
        print(cluster.run_command("status", check=False), cluster.run_command("recover", check=False))
        return not is_in_service


run_main(main)
