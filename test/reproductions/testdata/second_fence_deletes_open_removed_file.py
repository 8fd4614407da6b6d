#!/usr/bin/python3
"""A fence during a slow replay makes a Go client abandon its session, which deletes a file that it has open without a name.

1. A client saves data in a temporary file, and removes its name. It has an unsynced write in another ordinary file.
2. The unit's writes stall for 5 s. Meanwhile the host is fenced twice.

Expected: a fence causes only a delay, so the temporary file keeps its saved data. --control fences once.
"""
import threading
import time

from cluster import Cluster
from go_client import dial_host, run_main
from unit_faults import set_writes_held


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB", "--fault-injection") as cluster:
        host = dial_host(cluster, "host0")
        for name in ("temporary", "other"):
            host.require("create", name=name, shared=True)
            host.require("open", name, name)
            host.require("write", name, data=b"s" * 4096)
            host.require("sync", name)
        host.require("remove", name="temporary")
        set_writes_held(cluster, True)
        timer = threading.Timer(5, set_writes_held, [cluster, False])
        timer.start()
        host.require("write", "other", data=b"a" * 4096)
        for _ in range(1 if is_control else 2):
            cluster.run_command("host", "fence", "host0")
            time.sleep(0.7)
        timer.join()
        print("sync of the other file:", host.call("sync", "other"))
        reply = host.call("read", "temporary", length=4096, timeout_seconds=20)
        print("read of the temporary file:", reply)
        return reply.data != b"s" * 4096


run_main(reproduce_fault)
