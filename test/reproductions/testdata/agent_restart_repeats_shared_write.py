#!/usr/bin/python3
"""After its agent's crash, QEMU repeats a write to a shared image over another host's later write.

Steps: host0's agent is paused while its write of 2 is on the way to the unit. host1 reads 2, and writes 3. The agent is killed and
restarted, and QEMU sends the unanswered write again.
Expected: the block keeps 3. With --control the agent resumes instead.
"""
import signal
import subprocess
import time

from cluster import KIB, Cluster, read_with_timeout, wait_until, write_with_timeout
from go_client import run_main


def count_unread_bytes(pid):
    """Return the largest receive queue of the TCP sockets of a process."""
    lines = subprocess.check_output(["ss", "--tcp", "--numeric", "--processes", "state", "established"], text=True).splitlines()
    return max(int(line.split()[0]) for line in lines if f"pid={pid}," in line)


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "disk", "--size=1MiB", "--shared")
        options = f"driver=nbd,server.type=unix,server.path={cluster.nodes['host0']['nbd_socket']},export=disk,reconnect-delay=60"
        qemu = subprocess.Popen(["qemu-io", "--image-opts", options], stdin=subprocess.PIPE, text=True, bufsize=1)
        cluster.children.append(qemu)
        other = cluster.connect_export("host1", "disk")

        def read_first_byte():
            return read_with_timeout(other, 4 * KIB, 0)[1][0]

        qemu.stdin.write("write -P 1 0 4k\n")
        assert wait_until(lambda: read_first_byte() == 1, 30)
        time.sleep(1)
        cluster.signal_node("unit0", signal.SIGSTOP)
        qemu.stdin.write("write -P 2 0 4k\n")
        assert wait_until(lambda: count_unread_bytes(cluster.nodes["unit0"]["pid"]) >= 4 * KIB, 30)
        cluster.signal_node("host0", signal.SIGSTOP)
        cluster.signal_node("unit0", signal.SIGCONT)
        assert wait_until(lambda: read_first_byte() == 2, 30)
        assert write_with_timeout(other, b"\3" * 4 * KIB, 0, 30) == "ok"
        if is_control:
            cluster.signal_node("host0", signal.SIGCONT)
        else:
            cluster.stop_node("host0")
            cluster.start_node("host0")
        qemu.communicate(timeout=60)
        print("the block holds", first_byte := read_first_byte())
        return first_byte != 3


run_main(main)
