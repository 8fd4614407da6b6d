#!/usr/bin/python3
"""Beside an outdated archive, a restore advises giving up the unit with the newest, if that was added later and has grown.

1. The only unit is removed, and keeps running. A third-party unit is added and takes the archive. A guest saves a block of a new image on it.
2. All servers lose their disks. The third-party target restarts with twice the size.
3. The operator runs 'server restore --unit-url'.

Expected: it replays the archive of the third-party unit. --control restarts the target with the same size.
"""
import signal
import socket

import nbd
from cluster import BINARY, Cluster, wait_until
from disaster import SERVERS, destroy_node
from load import run_main

TARGET_NAME = "iqn.2027-01.test.example:san0"
BLOCK = b"a" * 4096


def start_target(cluster: Cluster, portal: str, size: str) -> None:
    cluster.nodes["target"] = {"log": f"{cluster.directory}/target.log", "argv": [
        BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/target", "--size", size, "--listen", portal, "--target-name", TARGET_NAME]}
    open(cluster.nodes["target"]["log"], "w").close()
    cluster.start_listening_unit("target")


def is_reproduced(is_control: bool) -> bool:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        portal = f"127.0.0.1:{listener.getsockname()[1]}"
    url = f"iscsi://{portal}/{TARGET_NAME}/0"
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        assert cluster.wait_for_health()
        cluster.run_command("unit", "drain", "unit0")
        assert wait_until(lambda: not cluster.run_command("unit", "remove", "unit0", check=False), 60), "unit0 was not removed"
        start_target(cluster, portal, "256MiB")
        cluster.run_command("unit", "add", "san0", "--url", url)
        cluster.run_command("image", "create", "vm", "--size=16MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(BLOCK, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()

        for name in SERVERS:
            destroy_node(cluster, name)
        cluster.stop_node("target", signal.SIGTERM)
        start_target(cluster, portal, "256MiB" if is_control else "512MiB")
        output = cluster.run_command("server", "restore", f"--unit-url=san0={url}", "--config", cluster.nodes[SERVERS[0]]["config"], check=False)
        print(output)
        return "archive on san0" not in output


run_main(is_reproduced)
