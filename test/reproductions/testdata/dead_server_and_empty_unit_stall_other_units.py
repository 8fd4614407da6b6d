#!/usr/bin/python3
"""While a server is down, a dead unit that holds no data stops the first writes of images on healthy units.

Steps: a guest's image is on a third-party unit, and unit0 is empty. The one machine with a follower and unit0 fails. The guest writes a new block.
With --own-units, the image is on unit0, two drained units are stopped in order, and the leader fails.
Expected: the write is saved within 30 s, since a majority of the servers and all units of the image run. --control stops only the server.
"""
import signal
import sys

import nbd
from cluster import BINARY, MIB, Cluster, wait_until, write_with_timeout
from go_client import run_main

TARGET_ADDRESS, TARGET_NAME = "127.0.0.1:3261", "iqn.2027-01.test.example:san0"
USES_OWN_UNITS = "--own-units" in sys.argv


def add_third_party_unit(cluster):
    cluster.nodes["target"] = {"role": "target", "log": f"{cluster.directory}/target.log", "argv": [
        BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/san0", "--size=256MiB", f"--listen={TARGET_ADDRESS}", "--target-name", TARGET_NAME]}
    cluster.start_node("target")
    wait_until(lambda: "listening" in cluster.read_log("target", 50), 5)
    cluster.run_command("unit", "add", "san0", "--url", f"iscsi://{TARGET_ADDRESS}/{TARGET_NAME}/0")


def reproduce_fault(is_control):
    with Cluster(f"--units={3 if USES_OWN_UNITS else 1}", "--hosts=1", "--unit-size=256MiB") as cluster:
        empty_units = ["unit1", "unit2"] if USES_OWN_UNITS else ["unit0"]
        if not USES_OWN_UNITS:
            add_third_party_unit(cluster)
        for unit in empty_units:
            cluster.run_command("unit", "drain", unit)
        cluster.run_command("image", "create", "vm", "--size=128MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
        leader = cluster.query_json("status")["leader"]
        follower = next(name for name, node in cluster.nodes.items() if node["role"] == "server" and name != leader)
        for unit in [] if is_control else empty_units:
            cluster.stop_node(unit, signal.SIGTERM if USES_OWN_UNITS else signal.SIGKILL)
        cluster.stop_node(leader if USES_OWN_UNITS else follower)
        result = write_with_timeout(guest, b"b" * 4096, 64 * MIB, 30, nbd.CMD_FLAG_FUA)
        print("first write:", result, "\n" + cluster.run_command("image", "info", "vm", check=False))
        return result != "ok"


run_main(reproduce_fault)
