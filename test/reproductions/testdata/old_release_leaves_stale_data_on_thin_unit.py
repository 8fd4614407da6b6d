#!/usr/bin/python3
"""An extent that release 0.2.0 allocated on a thin third-party unit shows that disk's earlier data, also after the upgrade.

Steps: behind a proxy that cuts WRITE SAME with UNMAP to one sector, release 0.2.0 deletes an image and writes one block of another. All nodes are upgraded.
Expected: the next block reads as zeros. --control leaves the commands unchanged.
"""
import contextlib
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

import cluster as cluster_module
from cluster import BINARY, MIB, Cluster, wait_until
from go_client import run_main

PROXY_PORT, TARGET_PORT, TARGET_NAME = 3260, 3261, "iqn.2027-01.test.example:san0"
WRITE_SAME_16, UNMAP_FLAG, MAX_HONORED_SECTOR_COUNT = 0x93, 0x08, 2048


def relay_pdus(source, destination):
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while len(header := bytearray(source.recv(48, socket.MSG_WAITALL))) == 48:
            is_unmapping = header[0] & 0x3f == 1 and header[32] == WRITE_SAME_16 and header[33] & UNMAP_FLAG
            if "--control" not in sys.argv and is_unmapping and int.from_bytes(header[42:46], "big") > MAX_HONORED_SECTOR_COUNT:
                header[42:46] = (1).to_bytes(4, "big")
            length = int.from_bytes(header[5:8], "big")
            destination.sendall(header + (source.recv(length + -length % 4, socket.MSG_WAITALL) if length else b""))
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def run_proxy(listener):
    while True:
        with contextlib.suppress(ConnectionRefusedError):  # The target stops before the servers.
            sockets = listener.accept()[0], socket.create_connection(("127.0.0.1", TARGET_PORT))
            for pair in sockets, sockets[::-1]:
                threading.Thread(target=relay_pdus, args=pair, daemon=True).start()


def write_new_image(cluster, name, data):
    cluster.run_command("image", "create", name, "--size=4MiB")
    guest = cluster.connect_export("host0", name)
    guest.pwrite(data, 0)
    guest.flush()
    guest.shutdown()


def reproduce_fault(_):
    with tempfile.TemporaryDirectory() as build_directory:
        subprocess.run(f"git archive ae63efc | tar -x -C {build_directory} && go build -C {build_directory} -trimpath ./cmd/fencefs", shell=True, check=True)
        cluster_module.BINARY = f"{build_directory}/fencefs"
        with Cluster("--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
            cluster.nodes["target"] = {"log": f"{cluster.directory}/target.log", "argv": [
                BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/san0", "--size=64MiB", f"--listen=127.0.0.1:{TARGET_PORT}", "--target-name", TARGET_NAME]}
            cluster.start_node("target")
            wait_until(lambda: "listening" in cluster.read_log("target", 50), 60)
            threading.Thread(target=run_proxy, args=[socket.create_server(("127.0.0.1", PROXY_PORT))], daemon=True).start()
            cluster.run_command("unit", "add", "san0", "--url", f"iscsi://127.0.0.1:{PROXY_PORT}/{TARGET_NAME}/0")
            cluster.run_command("unit", "drain", "unit0")
            write_new_image(cluster, "deleted", b"o" * 4 * MIB)
            wait_until(lambda: not cluster.run_command("image", "delete", "deleted", check=False), 30)
            time.sleep(5)  # The server zeroes the freed blocks.
            write_new_image(cluster, "vm", b"n" * 4096)
            cluster_module.BINARY = BINARY
            names = [name for name in cluster.nodes if name != "target"]
            for name in names:
                cluster.stop_node(name, signal.SIGKILL)
            for name in names:
                cluster.nodes[name]["argv"][0] = BINARY
                cluster.start_node(name)
            assert cluster.wait_for_health(120)
            return any(cluster.connect_export("host0", "vm").pread(4096, 4096))


run_main(reproduce_fault)
