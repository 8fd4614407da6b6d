#!/usr/bin/python3
"""A third-party unit that returns on a copy with the newest stamp is put in service, although a running host witnessed later flushes.

Steps: copy the target's disk; a guest overwrites a block and flushes; the target restarts on the copy before the next stamp; the guest reads.
Expected: the read waits or fails. --outage pauses the servers meanwhile, which widens the interval to 10 s. --control restarts on the current disk.
--dead-host kills that host, and reads on another.
"""
import signal
import subprocess
import sys
import time
import traceback

from cluster import BINARY, MIB, Cluster, read_with_timeout
from disaster import SERVERS, describe_read

PORTAL, TARGET_NAME = "127.0.0.1:3260", "iqn.2027-01.test.example:san0"


def start_target(cluster, disk_name):
    cluster.nodes["target"] = {"log": f"{cluster.directory}/target.log", "argv": [
        BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/{disk_name}", "--size", "1GiB", "--listen", PORTAL, "--target-name", TARGET_NAME]}
    cluster.start_listening_unit("target")
    time.sleep(2)


def copy_disk(cluster, copy_name):
    cluster.signal_node("target", signal.SIGSTOP)
    subprocess.run(["cp", "-a", f"{cluster.directory}/current", f"{cluster.directory}/{copy_name}"], check=True)
    cluster.signal_node("target", signal.SIGCONT)


def write_image(cluster, name, data):
    cluster.run_command("image", "create", name, f"--size={len(data)}")
    handle = cluster.connect_export("host0", name)
    handle.pwrite(data, 0)
    handle.flush()
    return handle


def reproduce_fault(is_control):
    with Cluster("--units", "1", "--unit-size", "1GiB") as cluster:
        start_target(cluster, "current")
        cluster.run_command("unit", "add", "san0", "--url", f"iscsi://{PORTAL}/{TARGET_NAME}/0")
        cluster.run_command("unit", "drain", "unit0")
        guest = write_image(cluster, "vm", b"o" * MIB)
        time.sleep(3)
        paused_servers, expected_data = SERVERS if "--outage" in sys.argv else (), b"n" * 4096
        for name in paused_servers:
            cluster.signal_node(name, signal.SIGSTOP)
        copy_disk(cluster, "old")
        guest.pwrite(expected_data, 0)
        guest.flush()
        time.sleep(10 if paused_servers else 0)
        cluster.stop_node("target")
        if "--dead-host" in sys.argv:
            cluster.stop_node("host0")
        start_target(cluster, "current" if is_control else "old")
        for name in paused_servers:
            cluster.signal_node(name, signal.SIGCONT)
        if "--dead-host" in sys.argv:
            guest = cluster.connect_export("host1", "vm", 40)
            if guest is None:
                advice = cluster.run_command("recover", check=False)
                print("the open waits:", advice)
                return "have not shown that its disk is current" not in advice
        result, data = read_with_timeout(guest, len(expected_data), 0, 15)
        print("read after the restart:", describe_read(result, data, expected_data))
        return result == "ok" and data != expected_data


try:
    sys.exit(int(reproduce_fault("--control" in sys.argv)))
except Exception:
    traceback.print_exc()
    sys.exit(2)
