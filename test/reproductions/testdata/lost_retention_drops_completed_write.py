#!/usr/bin/python3
"""A completed, unsynced write is lost when its agent crashes after the runtime directory was deleted.

Steps: a write completes while the unit's disk is full. The agent's runtime directory is emptied, and it is killed. The disk gets space, and the agent starts.
With --go-client, a Go client without RetentionDirectory closes instead, and its successor opens the image.
Expected: the write is saved. --control keeps the runtime directory, or gives the disk space before the Go client closes.
"""
import signal
import sys

import nbd
from cluster import Cluster, flush_with_timeout
from disaster import empty_directories
from go_client import dial_host, run_main
from unit_faults import set_disk_full

BLOCK = b"x" * 4096


def crash_agent(cluster, is_control):
    guest = cluster.connect_export("host0", "vm//guest")
    set_disk_full(cluster, True)
    guest.pwrite(BLOCK, 0)
    assert flush_with_timeout(guest, 30) == "ENOSPC"
    cluster.signal_node("host0", signal.SIGSTOP)
    if not is_control:
        empty_directories(cluster, "host0", "runtime_directory")
    cluster.stop_node("host0")
    set_disk_full(cluster, False)
    cluster.start_node("host0")
    try:
        cluster.connect_export("host0", "vm//guest").flush()
    except nbd.Error as error:
        print("the guest's reconnection:", error)


def close_client(cluster, is_control):
    writer = dial_host(cluster, "host0")
    writer.require("open", "vm", "vm")
    set_disk_full(cluster, True)
    writer.require("write", "vm", data=BLOCK)
    assert writer.call("sync", "vm").error == "ErrWriteRejected"
    set_disk_full(cluster, not is_control)
    reply = writer.call("close_client")
    print("Close:", reply)
    assert reply.error in ("ok", "ErrDataLost", "ErrWriteRejected")
    set_disk_full(cluster, False)


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB", "--fault-injection") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        (close_client if "--go-client" in sys.argv else crash_agent)(cluster, is_control)
        data = cluster.connect_export("host1", "vm//readonly").pread(4096, 0)
        print("the image holds", bytes(data[:8]))
        return data != BLOCK


run_main(main)
