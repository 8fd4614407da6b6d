#!/usr/bin/python3
"""An agent does not start while its data directory is read-only, so its guests cannot reconnect.

Steps: a guest writes. The agent's data directory becomes read-only, and the agent restarts.
Expected: the guest reconnects. --control leaves the directory writable.
"""
import signal

import nbd
from cluster import Cluster
from go_client import run_main


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        guest, directory = cluster.connect_export("host0", "vm//guest"), cluster.nodes["host0"]["data_directory"]
        guest.pwrite(b"x" * 4096, 0, nbd.CMD_FLAG_FUA)
        cluster.stop_node("host0", signal.SIGTERM)
        mount_command = f'mount --bind -o {"rw" if is_control else "ro"} {directory} {directory} && exec "$@"'
        cluster.start_node("host0", ["unshare", "--mount", "sh", "-c", mount_command, "sh"])
        if cluster.connect_export("host0", "vm//guest", 15):
            return False
        print(cluster.read_log("host0"))
        assert not cluster.is_node_running("host0") and "read-only file system" in cluster.read_log("host0")
        return True


run_main(main)
