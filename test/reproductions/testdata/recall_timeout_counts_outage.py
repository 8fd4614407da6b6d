#!/usr/bin/python3
"""A unit outage counts against a recall's timeout, so a healthy holder is fenced and its completed write is dropped.

Steps: a guest on host0 completes a write without a flush. The unit stops for 12 s. Meanwhile the operator runs 'image move'.
Expected: once the unit returns, the holder saves its write and yields, so host1 reads it. --control ends the outage after 5 s.
--paused-leader: a follower is down, the unit stalls for 0.5 s during the recall, and the leader is then paused for 11 s (--control: 5 s).
Expected: host0 is not fenced.
"""
import contextlib
import signal
import subprocess
import sys
import time

from cluster import BINARY, ENVIRONMENT, MIB, Cluster, read_with_timeout
from go_client import run_main

DATA, OFFSET = b"w" * 512, 8 * MIB
PAUSES_LEADER = "--paused-leader" in sys.argv


@contextlib.contextmanager
def stop_unit(cluster, is_control):
    cluster.stop_node("unit0")
    yield
    time.sleep(5 if is_control else 12)
    cluster.start_node("unit0")


@contextlib.contextmanager
def pause_leader(cluster, is_control):
    leader = cluster.query_json("status")["leader"]
    cluster.stop_node(next(name for name, node in cluster.nodes.items() if node["role"] == "server" and name != leader))
    cluster.signal_node("unit0", signal.SIGSTOP)
    yield
    time.sleep(0.5)
    cluster.signal_node(leader, signal.SIGSTOP)
    cluster.signal_node("unit0", signal.SIGCONT)
    time.sleep(5 if is_control else 11)
    cluster.signal_node(leader, signal.SIGCONT)


def main(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=256MiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=16MiB")
        holder = cluster.connect_export("host0", "vm//guest")
        holder.pwrite(DATA, OFFSET)
        with (pause_leader if PAUSES_LEADER else stop_unit)(cluster, is_control):
            move = subprocess.Popen([BINARY, "image", "move", "vm", "--to=host1"], env=dict(ENVIRONMENT, FENCEFS_CONFIG=cluster.admin_config))
            cluster.children.append(move)
        if move.wait(100):
            cluster.run_command("image", "move", "vm", "--to=host1")
        result, data = read_with_timeout(cluster.connect_export("host1", "vm//guest"), len(DATA), OFFSET, 30)
        events = cluster.run_command("events")
        print(f"{events}host1 reads {data and data[:4]}, expected {DATA[:4]}")
        assert result == "ok"
        return data != DATA or PAUSES_LEADER and "no layout return" in events


run_main(main)
