#!/usr/bin/python3
"""A removed machine that boots after its name was added again floods the event log, and raises a false warning about the new server.

Steps: server2 dies and is removed. A spare machine is added as server2, and the cluster is healthy. The removed machine boots.
Expected: no event reports a replaced disk. --control names the spare server3.
"""
import shutil
import time

from machines import Machines
from cluster import wait_until
from go_client import run_main


def main(is_control):
    with Machines(host_count=1) as cluster:
        cluster.stop_node("server2")
        wait_until(lambda: "server server2 is down" in cluster.summarize_status(), 20)
        cluster.run_command("server", "remove", "server2")
        removed = cluster.nodes["removed"] = cluster.nodes["server2"]
        shutil.move(f"{cluster.directory}/server2", f"{cluster.directory}/removed")
        removed["argv"][-1], removed["is_described"] = f"{cluster.directory}/removed/config.toml", False
        cluster.generate_configuration()
        name = "server3" if is_control else "server2"
        cluster.add_machine("spare", "server")
        spare = cluster.nodes[name] = dict(cluster.nodes["spare"], name=name)
        cluster.nodes["spare"]["is_described"] = False
        spare["argv"][-1] = f"{cluster.directory}/{name}/config.toml"
        cluster.generate_configuration()
        cluster.start_node(name)
        cluster.run_command("server", "add", name)
        assert cluster.wait_for_health(30)
        cluster.erase_runtime_directory("removed")
        cluster.start_node("removed")
        time.sleep(5)
        cluster.run_command("acknowledge", name, check=False)
        time.sleep(1)
        event_count = sum(open(cluster.nodes[server]["log"]).read().count("joined with an empty or replaced") for server in ("server0", "server1"))
        print(f"{event_count} events about a replaced disk in 6 s;", cluster.summarize_status())
        return event_count > 1


run_main(main)
