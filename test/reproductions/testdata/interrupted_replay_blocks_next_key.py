#!/usr/bin/python3
"""A replay that a failover has interrupted waits for a dead unit without a limit, and its fenced host gets no new key for any other image.

1. host0 runs a guest on the image vm on unit1, and has an unfinished write to a shared image on unit0.
2. host0 is fenced, and replays that write through the server. The machine with the leader and unit0 fails meanwhile. Only the server returns.
3. host0 is fenced again.
Expected: the guest of vm, which has no data on unit0, saves a write within 60 s. With --control, the replay ends before the failure.
With --unit-only, the leader does not fail.
"""
import sys
import time

import nbd
from cluster import Cluster, wait_until, write_with_timeout
from go_client import run_main
from unit_faults import set_writes_held


def reproduce_fault(is_control):
    with Cluster("--units=2", "--hosts=1", "--unit-size=256MiB", "--fault-injection") as cluster:
        guests = {}
        for name, unit in (("shared", "unit0"), ("vm", "unit1")):
            cluster.run_command("image", "create", name, "--size=16MiB", f"--shared={name == 'shared'}")
            cluster.run_command("image", "relocate", name, f"--to={unit}")
            guests[name] = cluster.connect_export("host0", name)
            guests[name].pwrite(b"s" * 4096, 0, nbd.CMD_FLAG_FUA)
        leader = cluster.query_json("status")["leader"]
        set_writes_held(cluster, not is_control)
        cluster.set_gate("host0", "units", True)  # So the write reaches the unit only as a replay.
        guests["shared"].aio_pwrite(b"A" * 4096, 0)
        guests["shared"].poll(0)
        time.sleep(0.1)
        cluster.run_command("host", "fence", "host0")
        cluster.set_gate("host0", "units", False)
        time.sleep(0.7)
        if "--unit-only" not in sys.argv:
            cluster.stop_node(leader)
        cluster.stop_node("unit0")
        if leader not in cluster.pidfds:
            cluster.start_node(leader)
        wait_until(lambda: "out of service" in cluster.run_command("unit", "list", check=False), 30)
        print("write of vm before the second fence:", write_with_timeout(guests["vm"], b"1" * 4096, 0, 30, nbd.CMD_FLAG_FUA))
        print(cluster.run_command("host", "fence", "host0", check=False))
        start_time = time.monotonic()
        result = write_with_timeout(guests["vm"], b"2" * 4096, 0, 60, nbd.CMD_FLAG_FUA)
        print(f"write of vm after it: {result} after {time.monotonic() - start_time:.1f} s")
        print(cluster.run_command("image", "info", "shared", check=False), cluster.read_log("host0"))
        return result != "ok"


run_main(reproduce_fault)
