#!/usr/bin/python3
"""A Go client's write of which a part has landed takes effect twice, and replaces another host's saved write.

Steps: host0 writes "AA" across the end of a file of one block, and is paused. The leader dies before it logs the result, so only the first block counts.
host1 reads "A", and saves "B". host0 is fenced, and continues.
Expected: "BA". --control has no fence. With --expire, the pause outlasts the session (2 min) instead.
With --truncate, host1 truncates the file to 0 instead, and there is no fence. Expected: an empty file, or "AA".
"""
import signal
import sys
import time

from cluster import Cluster, wait_until
from go_client import dial_host, run_main
from unit_faults import hold_next_write, set_writes_held

BLOCK_SIZE = 4096
IS_TRUNCATION = "--truncate" in sys.argv


def reproduce_fault(is_control):
    with Cluster("--units=1", "--unit-size=256MiB", "--fault-injection") as cluster:
        writer, other = dial_host(cluster, "host0", DisableDirectIO=True), dial_host(cluster, "host1", DisableDirectIO=True)
        writer.require("create", name="file", length=BLOCK_SIZE, shared=True)
        for host in (writer, other):
            host.require("open", "file", "file")
        writer.require("write", "file", data=b"s" * BLOCK_SIZE)
        leader = cluster.query_json("status")["leader"]
        hold_next_write(cluster.nodes["unit0"]["metrics_url"], lambda: writer.send("write", "file", data=b"A" * 2 * BLOCK_SIZE, timeout_seconds=300), b"A" * 64)
        writer.process.send_signal(signal.SIGSTOP)
        cluster.stop_node(leader)
        set_writes_held(cluster, False)
        cluster.start_node(leader)
        if not wait_until(lambda: other.require("read", "file", length=1).data == b"A", 30):
            raise RuntimeError("the interrupted write has not landed")
        if IS_TRUNCATION and not is_control:
            other.require("truncate", "file", length=0)
            expected = (b"", b"AA")
        else:
            other.require("write", "file", data=b"B" * BLOCK_SIZE)
            other.require("sync", "file")
            expected = (b"BA",)
        if "--expire" in sys.argv and not is_control:
            time.sleep(135)
        elif not is_control and not IS_TRUNCATION:
            cluster.run_command("host", "fence", "host0")
        writer.process.send_signal(signal.SIGCONT)
        reply, contents = writer.receive(), other.require("read", "file", length=2 * BLOCK_SIZE).data[::BLOCK_SIZE]
        print(f"host0's write: {reply}; host1 reads {contents}, expected one of {expected}")
        return contents not in expected


run_main(reproduce_fault)
