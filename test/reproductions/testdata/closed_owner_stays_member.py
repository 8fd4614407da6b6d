#!/usr/bin/python3
"""A named Owner whose File is closed stays the image's holder, so Client.Remove keeps failing although nobody has the image open.

host0 is fenced while the unit is paused for a second, and closes its File before the fence is confirmed.
With --cancelled-open there is no fault: the context of an Open with Guest ends during its last call.
Expected: Remove succeeds, as it does after any other Close. --control leaves out the fence or the timeout.
"""
import signal
import subprocess
import sys
import time

from cluster import BINARY, MIB, Cluster
from go_client import dial_host, run_main


def is_removal_refused(host):
    reply = host.call("remove", name="vm")
    if reply.error != "ok":
        time.sleep(15)
        reply = host.call("remove", name="vm")
        print("Remove after 15 s:", reply)
    return reply.error != "ok"


def main(is_control):
    with Cluster("--units", "1", "--unit-size", "1GiB") as cluster:
        host = dial_host(cluster, "host0")
        if "--cancelled-open" in sys.argv:
            for round_index in range(100):
                host.require("create", name="vm", length=MIB)
                timeout_seconds = 60 if is_control else (1.5 + round_index % 10) / 1000
                if host.call("open", "vm", "vm", Owner="guest", Guest=True, timeout_seconds=timeout_seconds).error == "ok":
                    host.require("close", "vm")
                time.sleep(0.1)
                if is_removal_refused(host):
                    return True
            return False

        host.require("create", name="vm", length=MIB)
        host.require("open", "vm", "vm", Owner="guest")
        host.require("write", "vm", data=b"a" * 4096)
        host.require("sync", "vm")
        cluster.signal_node("unit0", signal.SIGSTOP)
        if not is_control:
            cluster.children.append(subprocess.Popen([BINARY, "host", "fence", "host0", "--config", cluster.admin_config]))
        time.sleep(0.8)
        host.send("close", "vm")
        time.sleep(0.2)
        cluster.signal_node("unit0", signal.SIGCONT)
        print("Close:", host.receive())
        return is_removal_refused(host)


run_main(main)
