#!/usr/bin/python3
"""A QEMU without reconnect-delay, which libvirt 9.0 drops, gets I/O errors at an agent's restart.

Steps: qemu-io writes a block. The agent stops in order, qemu-io starts another write, and the agent starts 2 s later.
Expected: the second write succeeds. --control sets reconnect-delay. --kill kills the agent instead.
"""
import signal
import subprocess
import sys
import time

from cluster import Cluster
from go_client import run_main


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        options = f"driver=nbd,export=vm,server.type=unix,server.path={cluster.nodes['host0']['nbd_socket']}" + ",reconnect-delay=60" * is_control
        guest = subprocess.Popen(["qemu-io", "--image-opts", options], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, bufsize=1)
        cluster.children.append(guest)
        guest.stdin.write("write 0 4k\n")
        assert "wrote 4096" in guest.stdout.readline()
        cluster.stop_node("host0", signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        guest.stdin.write("write 0 8k\n")
        time.sleep(2)
        cluster.start_node("host0")
        output = guest.communicate(timeout=50)[0]
        print(output)
        assert "wrote 8192" in output or "Input/output error" in output
        return "wrote 8192" not in output


run_main(main)
