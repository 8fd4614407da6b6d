#!/usr/bin/python3
"""While an agent is down for 12 s, a base image that a running guest reads is deleted, replaced or renamed without --force.

Steps, for each of `image delete`, `image import --overwrite` and `image rename`:
1. A QEMU runs on a qcow2 overlay whose backing file is a socket of `agent attach --nbd --read-only`, with reconnect-delay, and reads it.
2. The agent stops in order, and 12 s pass.
3. The command runs without --force, the agent starts, and the guest reads from the backing file.

Expected: the command is refused, or every read succeeds. --control leaves out the restart.
"""
import json
import signal
import socket
import subprocess
import sys
import time
import traceback
from pathlib import Path

from cluster import BINARY, MIB, Cluster, wait_until


class Guest:
    """A system QEMU whose disk is an overlay on the NBD socket at socket_path."""

    def __init__(self, cluster, name, socket_path):
        overlay, monitor_path, self.output_path = (f"{cluster.directory}/{name}.{suffix}" for suffix in ("qcow2", "qmp", "out"))
        subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", overlay, "8M"], check=True)
        backing = {"driver": "nbd", "read-only": True, "reconnect-delay": 5, "server": {"type": "unix", "path": socket_path}}
        disk = {"driver": "qcow2", "node-name": "disk", "file": {"driver": "file", "filename": overlay}, "backing": backing}
        self.process = subprocess.Popen(["qemu-system-x86_64", "-machine", "none", "-display", "none", "-nodefaults", "-blockdev", json.dumps(disk),
                                         "-qmp", f"unix:{monitor_path},server=on,wait=off"], stdout=open(self.output_path, "w"))
        cluster.children.append(self.process)
        monitor = socket.socket(socket.AF_UNIX)
        monitor.settimeout(60)
        if not wait_until(lambda: monitor.connect_ex(monitor_path) == 0, 20):
            raise RuntimeError(f"no QMP socket at {monitor_path}")
        self.monitor = monitor.makefile("rw")
        self.execute_command("qmp_capabilities")

    def execute_command(self, command, arguments=None):
        print(json.dumps({"execute": command, "arguments": arguments or {}}), file=self.monitor, flush=True)
        while not {"return", "error"} & json.loads(self.monitor.readline()).keys():
            pass

    def read_backing_file(self):
        self.execute_command("human-monitor-command", {"command-line": 'qemu-io disk "read -P 0x41 4M 4k"'})

    def list_results(self):
        """End QEMU, which flushes its output, and return one line for each read."""
        self.execute_command("quit")
        self.process.wait(30)
        return [line for line in Path(self.output_path).read_text().splitlines() if line.startswith(("read", "Pattern"))]


def run_scenario(cluster):
    source_path = cluster.directory + "/base.raw"
    Path(source_path).write_bytes(b"A" * 8 * MIB)
    commands = {"deleted": ["delete", "deleted"], "replaced": ["import", source_path, "replaced", "--overwrite"], "renamed": ["rename", "renamed", "old"]}
    is_reproduced = False
    for name, command in commands.items():
        cluster.run_command("image", "import", source_path, name)
        socket_path = subprocess.run([BINARY, "agent", "attach", name, "--nbd", "--read-only", "--config", cluster.nodes["host0"]["argv"][-1]],
                                     check=True, capture_output=True, text=True).stdout.strip()
        guest = Guest(cluster, name, socket_path)
        guest.read_backing_file()
        if "--control" not in sys.argv:
            cluster.stop_node("host0", signal.SIGTERM)
        time.sleep(12)
        output = cluster.run_command("image", *command, check=False).strip() or "accepted"
        if "--control" not in sys.argv:
            cluster.start_node("host0")
        time.sleep(1)  # Storage is freed in the background.
        guest.read_backing_file()
        results = guest.list_results()
        if not results or "failed" in results[0]:
            raise RuntimeError(f"the first read failed: {results}")
        print(f"image {command[0]}: {output}; reads before and after it: {results}")
        is_reproduced |= any("failed" in line for line in results)
    return is_reproduced


try:
    with Cluster("--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        is_reproduced = run_scenario(cluster)
except Exception:
    traceback.print_exc()
    sys.exit(2)
sys.exit(int(is_reproduced))
