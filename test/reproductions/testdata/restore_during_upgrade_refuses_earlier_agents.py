#!/usr/bin/python3
"""A restore during an upgrade raises the cluster version, although agents of release 0.4.0 still run. They are then refused.

Steps: a cluster of 0.4.0 gets this release on its unit and server. The agent of 0.4.0 saves a block. The server is destroyed and restored.
Expected: that agent serves the block. --control restarts the server instead. --release=PATH names a binary of 0.4.0.
"""
import nbd
from cluster import BINARY, read_with_timeout, wait_until
from deployment import Deployment
from earlier_release import find_release
from load import run_main

SAVED_DATA = b"a" * 4096


def main(is_control: bool) -> bool:
    with Deployment(replica_counts=(1,), server_count=1, host_count=1, unit_size="256MiB", binary=find_release("d11f8d10")) as cluster:
        assert wait_until(lambda: "exporting images" in cluster.read_log("host0", 0), 60)
        for name in ("unit0a", "server0"):
            cluster.restart_node(name, BINARY)
            assert cluster.wait_for_health()
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        guest = cluster.connect_export("host0", "vm", 60)
        guest.pwrite(SAVED_DATA, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        assert cluster.query_json("status")["cluster_version"] == 7
        if is_control:
            cluster.restart_node("server0")
        else:
            cluster.destroy_servers()
            status, output = cluster.restore_metadata()
            assert status == 0, output
            assert wait_until(lambda: "too old" in cluster.summarize_status() or "the cluster was restored" in cluster.read_log("host0", 0), 60)
        assert cluster.wait_for_health()
        print(cluster.summarize_status())
        if "too old" in cluster.summarize_status():
            return True
        guest = cluster.connect_export("host0", "vm", 30)
        return guest is None or read_with_timeout(guest, len(SAVED_DATA), 0, 30) != ("ok", SAVED_DATA)


run_main(main)
