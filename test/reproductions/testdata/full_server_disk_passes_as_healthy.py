#!/usr/bin/python3
"""'fencefs status' calls a cluster healthy although a server's disk is full, so that the server stops at its next log file.

Steps: another file fills the file system of one server, and is deleted again. That is done for each of three servers, so one is the leader.
Expected: status is unhealthy and names the server, and is healthy again afterwards. --control fills no disk.
"""
import json
import os
import subprocess

from cluster import Cluster, wait_until
from go_client import run_main

SERVER_NAMES = ("server0", "server1", "server2")


def is_reported(cluster: Cluster, name: str) -> bool:
    output = cluster.run_command("status", "--json", check=False)
    status = json.JSONDecoder().raw_decode(output)[0] if output.startswith("{") else {"healthy": True}
    return not status["healthy"] and any(warning.startswith(f"server {name}: its disk is full") for warning in status["warnings"])


def main(is_control: bool) -> bool:
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB", mounts=dict.fromkeys(SERVER_NAMES, "300M")) as cluster:
        assert cluster.wait_for_health()
        for name in () if is_control else SERVER_NAMES:
            directory = cluster.nodes[name]["data_directory"]
            space = os.statvfs(directory)
            filler_size = space.f_bavail * space.f_bsize - (32 << 20)  # The rest keeps the server running.
            subprocess.run(["fallocate", f"--length={filler_size}", f"{directory}/filler"], check=True)
            if not wait_until(lambda: is_reported(cluster, name), 30):
                print(cluster.run_command("status", check=False))
                return True
            os.remove(f"{directory}/filler")
            assert cluster.wait_for_health()
        return False


run_main(main)
