#!/usr/bin/python3
"""A rejected write overwrites the later, flushed write that has replaced it, if that one is interrupted after its first MiB.

1. The unit's disk is full. A guest writes "1" to block 0, and its flush gives ENOSPC. The disk gets space.
2. The guest writes "2" to the first 32 MiB, and its host is fenced meanwhile. That write and the next flush succeed.

Expected: all 32 MiB read as "2". --control leaves out the interruption. With --machine, nobody runs `host fence`, but the
machine with the leader and the unit is down for 17 s.
"""
import json
import sys
import threading
import time
import urllib.request

from cluster import MIB, Cluster, flush_with_timeout, wait_until, write_with_timeout
from go_client import run_main

WRITE_SIZE, ROUND_COUNT = 32 * MIB, 2
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def set_disk_full(cluster, is_full):
    url = cluster.nodes["unit0"]["metrics_url"].removesuffix("/metrics") + "/faults/unit"
    OPENER.open(urllib.request.Request(url, json.dumps({"is_disk_full": is_full}).encode(), {"Content-Type": "application/json"}, method="PUT")).close()


def get_mediated_bytes(cluster, server):
    lines = OPENER.open(cluster.nodes[server]["metrics_url"]).read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("fencefs") and all(word in line for word in ("mediated", "bytes", "write")))


def interrupt_write(cluster, leader, initial_bytes):
    if not wait_until(lambda: get_mediated_bytes(cluster, leader) >= initial_bytes + MIB, 3):
        print("the write has not gone through the server")
    elif "--machine" in sys.argv:
        for node in (leader, "unit0"):
            cluster.stop_node(node)
        time.sleep(17)
        for node in (leader, "unit0"):
            cluster.start_node(node)
    else:
        cluster.run_command("host", "fence", "host0")


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=1GiB", "--fault-injection") as cluster:
        for index in range(ROUND_COUNT):
            name = f"vm{index}"
            cluster.wait_for_health()
            cluster.run_command("image", "create", name, "--size=64MiB")
            guest = cluster.connect_export("host0", name)
            leader = cluster.query_json("status")["leader"]
            interrupter = threading.Thread(target=interrupt_write, args=(cluster, leader, get_mediated_bytes(cluster, leader)))
            set_disk_full(cluster, True)
            guest.pwrite(b"1" * 4096, 0)
            if (result := flush_with_timeout(guest)) != "ENOSPC":
                raise RuntimeError(f"the first flush gives {result}, expected ENOSPC")
            set_disk_full(cluster, False)
            if not is_control:
                interrupter.start()
            results = [write_with_timeout(guest, b"2" * WRITE_SIZE, 0, 60), flush_with_timeout(guest, 60)]
            if not is_control:
                interrupter.join()
            data = bytes(cluster.connect_export("host1", name + "//readonly").pread(WRITE_SIZE, 0))
            print(f"write and flush: {results}; bytes of the earlier write: {data.count(b'1')}; of the later write: {data.count(b'2')}")
            if results == ["ok", "ok"] and data != b"2" * WRITE_SIZE:
                return True
        return False


run_main(reproduce_fault)
