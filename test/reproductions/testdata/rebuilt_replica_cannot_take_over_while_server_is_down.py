#!/usr/bin/python3
"""While a server is down, a replica that was rebuilt on a new disk never counts as a witness, so its in-sync pair cannot fail over.

Steps: a cluster has three servers and one pair. A follower and the secondary die, and the other follower restarts. The secondary returns
with an empty disk, and is in sync for 10 s. Kill the primary, and write.
Expected: the write is saved within 30 s. --control keeps the secondary's disk.
"""
import os
import time

from deployment import Deployment

import nbd
from cluster import wait_until, write_with_timeout
from disaster import list_servers_by_role
from load import get_peer_name, run_main


def is_in_sync(cluster: Deployment) -> bool:
    return all(replica["in_sync"] for replica in cluster.query_json("unit", "list")[0]["replicas"])


def save_block(handle: nbd.NBD) -> str:
    return write_with_timeout(handle, os.urandom(4096), 0, 30, nbd.CMD_FLAG_FUA)


def main(is_control: bool) -> bool:
    with Deployment((2,), host_count=1, unit_size="256MiB") as cluster:
        cluster.run_command("image", "create", "vm1", "--size=8MiB")
        handle, primary = cluster.connect_export("host0", "vm1"), cluster.find_primary()
        secondary, (_, dead_server, restarted_server) = get_peer_name(primary), list_servers_by_role(cluster)
        assert save_block(handle) == "ok"
        cluster.stop_node(dead_server)
        cluster.stop_node(secondary)
        assert save_block(handle) == "ok"
        cluster.restart_node(restarted_server)
        cluster.run_command("image", "create", "marker", "--size=1MiB")
        if not is_control:
            cluster.erase_directories(secondary)
        cluster.start_node(secondary)
        assert wait_until(lambda: is_in_sync(cluster), 60)
        time.sleep(10)
        print("before the failure:", cluster.summarize_status())
        cluster.stop_node(primary)
        result = save_block(handle)
        print(f"the write after the primary's death: {result};", cluster.summarize_status())
        return result != "ok"


run_main(main)
