#!/usr/bin/python3
"""After the orderly upgrade of its agent, the only guest of a shared image gets EIO for a new write that equals an earlier one.

Steps: under an agent of 0.4.0, QEMU saves "A" in a block, beside another write, and then "B". The agent is upgraded while nothing is in flight.
QEMU saves "A" there again. Expected: the write succeeds, as after a restart within either release.
--trailer instead saves "A" before and "B" after the upgrade, in blocks that end with their own CRC-32C, as ext4's do.
--control starts with this release. --release=PATH names a binary of 0.4.0.
"""
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import cluster as cluster_module
from checksum_blocks import BLOCK_SIZE, create_block
from cluster import BINARY, Cluster
from earlier_release import find_release
from load import run_main


def run_command(qemu: subprocess.Popen, command: str) -> None:
    qemu.stdin.write(command + "\n")
    while "ops/sec" not in (line := qemu.stdout.readline()):
        assert line and "failed" not in line, line


def main(is_control: bool) -> bool:
    cluster_module.BINARY = BINARY if is_control else find_release("d11f8d10")
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        cluster.run_command("image", "create", "disk", "--size=16MiB", "--shared")
        options = f"driver=nbd,server.type=unix,server.path={cluster.nodes['host0']['nbd_socket']},export=disk,reconnect-delay=60"
        qemu = subprocess.Popen(["qemu-io", "--image-opts", options], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, bufsize=1)
        cluster.children.append(qemu)
        run_command(qemu, "read 0 4k")
        path = Path(cluster.directory, "block")
        if "--trailer" in sys.argv:
            path.write_bytes(create_block("A"))
            run_command(qemu, f"write -f -s {path} 0 4k")
            path.write_bytes(create_block("B"))
        else:
            cluster.signal_node("host0", signal.SIGSTOP)  # Both writes are in flight, so the second has a cookie that QEMU does not reuse below.
            for command in ("aio_write -q -P 1 1M 4k", "aio_write -q -P 65 0 4k"):
                qemu.stdin.write(command + "\n")
                time.sleep(0.5)  # qemu-io misses a line that it has buffered with the previous one.
            cluster.signal_node("host0", signal.SIGCONT)
            qemu.stdin.write("aio_flush\n")
            time.sleep(1)
            run_command(qemu, "write -f -P 66 0 4k")
            path.write_bytes(b"A" * BLOCK_SIZE)
        cluster.stop_node("host0", signal.SIGTERM)
        cluster.nodes["host0"]["argv"][0] = BINARY
        cluster.start_node("host0")
        output, _ = qemu.communicate(f"write -f -s {path} 0 4k\n", timeout=90)
        print(re.search("wrote .*|write failed.*", output)[0])
        return cluster.connect_export("host0", "disk//readonly").pread(BLOCK_SIZE, 0) != path.read_bytes()


run_main(main)
