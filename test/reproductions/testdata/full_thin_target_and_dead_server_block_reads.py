#!/usr/bin/python3
"""While one server is down, a full thin target keeps saved data from being opened and read.

Steps: the cluster's only unit is a third-party one, on which a guest saves data and exits. A proxy makes the target reject every write with
SPACE ALLOCATION FAILED, as a full copy-on-write pool does. A follower stops. A read-only export of the image is opened and read.
Expected: the saved data within 30 s. --control stops no server.
"""
import contextlib
import signal
import socket
import threading
import time

import nbd
from cluster import BINARY, MIB, Cluster, read_with_timeout, wait_until
from go_client import run_main

PROXY_PORT, TARGET_PORT, TARGET_NAME = 3260, 3261, "iqn.2027-01.test.example:san0"
SCSI_COMMAND, SCSI_RESPONSE, WRITE_16, WRITE_SAME_16, LBA_OUT_OF_RANGE = 0x01, 0x21, 0x8a, 0x93, 0x21
is_full = threading.Event()


def relay_pdus(source, destination):
    """While is_full is set, give each write an invalid address, and replace the sense data of its rejection."""
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while len(header := bytearray(source.recv(48, socket.MSG_WAITALL))) == 48:
            length, opcode = int.from_bytes(header[5:8], "big"), header[0] & 0x3f
            data = bytearray(source.recv(length + -length % 4, socket.MSG_WAITALL) if length else b"")
            if is_full.is_set() and opcode == SCSI_COMMAND and header[32] in (WRITE_16, WRITE_SAME_16):
                header[35] = 1
            if opcode == SCSI_RESPONSE and length >= 16 and data[14] == LBA_OUT_OF_RANGE:
                data[4], data[14], data[15] = 0x07, 0x27, 0x07
            destination.sendall(header + data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def run_proxy(listener):
    while True:
        with contextlib.suppress(ConnectionRefusedError):
            sockets = listener.accept()[0], socket.create_connection(("127.0.0.1", TARGET_PORT))
            for pair in sockets, sockets[::-1]:
                threading.Thread(target=relay_pdus, args=pair, daemon=True).start()


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        cluster.nodes["target"] = {"log": f"{cluster.directory}/target.log", "argv": [
            BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/san0", "--size=64MiB", f"--listen=127.0.0.1:{TARGET_PORT}", "--target-name", TARGET_NAME]}
        cluster.start_node("target")
        wait_until(lambda: "listening" in cluster.read_log("target", 50), 5)
        threading.Thread(target=run_proxy, args=[socket.create_server(("127.0.0.1", PROXY_PORT))], daemon=True).start()
        cluster.run_command("unit", "add", "san0", "--url", f"iscsi://127.0.0.1:{PROXY_PORT}/{TARGET_NAME}/0")
        cluster.run_command("unit", "drain", "unit0")
        cluster.run_command("unit", "remove", "unit0")
        cluster.run_command("image", "create", "vm", "--size=8MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"x" * MIB, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        leader = cluster.query_json("status")["leader"]
        is_full.set()
        if not is_control:
            cluster.stop_node(next(name for name in cluster.nodes if name.startswith("server") and name != leader), signal.SIGTERM)
        time.sleep(2)
        reader = cluster.connect_export("host0", "vm//readonly", 30)
        result, data = read_with_timeout(reader, 4096, 0, 30) if reader else ("timeout of the open", None)
        print("read:", result)
        return data != b"x" * 4096


run_main(reproduce_fault)
