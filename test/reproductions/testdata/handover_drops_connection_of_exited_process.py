#!/usr/bin/python3
"""An orderly restart of the agent drops a working NBD connection if the process that connected it has exited.

Steps: a child process connects a socket that it shares with its parent, and exits after the handshake, as nbd-client does once the kernel has
its socket. The parent writes. The agent is restarted with SIGTERM, and the parent writes again.
Expected: the second write succeeds too. --control keeps the child running.
"""
import signal
import socket
import subprocess
import sys

import nbd
from cluster import Cluster, wait_until, write_with_timeout
from go_client import run_main

CHILD_SOURCE = "import socket, sys; (shared := socket.socket(fileno=int(sys.argv[1]))).connect(sys.argv[2]); shared.close(); print(flush=True); sys.stdin.read()"


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--unit-size=1GiB", "--hosts=1") as cluster:
        cluster.run_command("image", "create", "vm1", "--size=8MiB")
        shared = socket.socket(socket.AF_UNIX)
        child = subprocess.Popen([sys.executable, "-c", CHILD_SOURCE, str(shared.fileno()), cluster.nodes["host0"]["nbd_socket"]],
                                 pass_fds=[shared.fileno()], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        cluster.children.append(child)
        child.stdout.readline()
        disk = nbd.NBD()
        disk.set_export_name("vm1")
        disk.connect_socket(shared.detach())
        if not is_control:
            child.communicate()
        assert write_with_timeout(disk, b"a" * 4096, 0) == "ok"
        cluster.stop_node("host0", signal.SIGTERM)
        cluster.start_node("host0")
        assert wait_until(lambda: cluster.read_log("host0", 1000).count("exporting images") == 2, 30)
        try:
            result = write_with_timeout(disk, b"b" * 4096, 0)
        except nbd.Error as error:
            result = error.string
        print(f"the write after the restart: {result}")
        return result != "ok"


run_main(main)
