#!/usr/bin/python3
"""A server that is removed, and added again under its name at another address, never joins: the others dial the removed machine.

Steps, from docs/operations.md: server2 dies. 'server remove server2'; it is deleted from cluster.toml; 'init'. A spare machine is
described as server2; 'init', which warns of nothing; it is started; 'server add server2' succeeds.
Expected: 'status' is healthy within 30 s, with server2 at the spare's address.
--old-machine-returns then boots the removed machine. Expected: it stays removed. --control names the spare server3.
"""
import shutil
import sys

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
        print("init warns:", "warning" in cluster.generate_configuration())
        cluster.start_node(name)
        cluster.run_command("server", "add", name)
        if "--old-machine-returns" in sys.argv:
            cluster.erase_runtime_directory("removed")
            cluster.start_node("removed")
        is_healthy = cluster.wait_for_health(30)
        print(f"removed machine: {removed['address']}, spare: {spare['address']}", cluster.summarize_status(), cluster.run_command("server", "list"), sep="\n")
        print("log of the spare:", cluster.read_log(name, 1))
        server = next(server for server in cluster.query_json("status")["servers"] if server["name"] == name)
        return not is_healthy or not server["raft_address"].startswith(spare["address"] + ":")


run_main(main)
