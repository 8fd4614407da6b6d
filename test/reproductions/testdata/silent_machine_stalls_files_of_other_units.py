#!/usr/bin/python3
"""When a machine with a follower and a unit falls silent, grants on that unit keep their slots without a limit, and stall their host's other images.

Steps: a follower and unit0 stop answering. At that moment, 8 guests of host0 with images on unit0 start 64 first writes each.
Once unit0 is out of service, another guest of host0 makes a first write to an image that is only on unit1.
Expected: that write completes within 40 s. With --control, the follower keeps running.
"""
import signal
import time

import nbd
from cluster import MIB, Cluster, write_with_timeout
from go_client import run_main


def start_guest(cluster, name, unit):
    cluster.run_command("image", "create", name, "--size", "1GiB")
    cluster.run_command("image", "relocate", name, "--to", unit)
    guest = cluster.connect_export("host0", name + "//guest")
    guest.pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
    return guest


def reproduce_fault(is_control):
    with Cluster("--units=3", "--hosts=1", "--unit-size=16GiB") as cluster:
        healthy_guest = start_guest(cluster, "healthy", "unit1")
        blocked_guests = [start_guest(cluster, f"blocked{index}", "unit0") for index in range(8)]
        leader = cluster.query_json("status")["leader"]
        follower = next(name for name, node in cluster.nodes.items() if node["role"] == "server" and name != leader)
        time.sleep(2)
        for name in ["unit0"] if is_control else ["unit0", follower]:
            cluster.signal_node(name, signal.SIGSTOP)
        for guest in blocked_guests:
            for index in range(64):
                guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"b" * 512)), (index + 1) * 8 * MIB)
        time.sleep(13)
        start_time = time.monotonic()
        result = write_with_timeout(healthy_guest, b"c" * 4096, 64 * MIB, 40, nbd.CMD_FLAG_FUA)
        print(f"first write on unit1: {result} after {time.monotonic() - start_time:.1f} s\n{cluster.read_log('host0')}")
        return result != "ok"


if __name__ == "__main__":
    run_main(reproduce_fault)
