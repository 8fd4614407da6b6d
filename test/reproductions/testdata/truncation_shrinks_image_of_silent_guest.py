#!/usr/bin/python3
"""File.Truncate erases the image of a running guest whose agent is restarting, although Remove and 'image resize' refuse it as in use.

Steps: a guest saves data over NBD. Its agent is stopped with SIGTERM. A Go tool on another host opens the image, and truncates it to 0.
Expected: ErrInUse, as docs/client.md says for an image with a member, even a silent one. --control leaves the agent running.
"""
import signal

from cluster import MIB, Cluster
from go_client import dial_host, run_main


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--unit-size=1GiB", "--hosts=2") as cluster:
        cluster.run_command("image", "create", "vm1", "--size=8MiB")
        guest = cluster.connect_export("host0", "vm1//guest")
        guest.pwrite(b"a" * 4096, 0)
        guest.flush()
        if not is_control:
            cluster.stop_node("host0", signal.SIGTERM)
        tool = dial_host(cluster, "host1")
        assert tool.call("remove", name="vm1").error == "ErrInUse"
        tool.require("open", "image", "vm1")
        reply, size = tool.call("truncate", "image", length=0), tool.require("stat", name="vm1").value
        print(f"Truncate: {reply}; the size is {size}")
        return size != 8 * MIB


run_main(main)
