#!/usr/bin/python3
"""A third-party target maps a LUN to a smaller volume, without a unit attention, and a guest gets that volume's errors.

Steps: a guest saves a block. A proxy remaps the LUN to a volume that has another designator, and ends before that block. The guest reads the block.
The mapping is corrected after 5 s.
Expected: the read waits and then succeeds, as it does with a volume of the same size, which --control uses.
"""
import contextlib
import socket
import sys
import threading

from cluster import BINARY, MIB, Cluster, flush_with_timeout, read_with_timeout, wait_until
from go_client import run_main

TARGET_NAME, VOLUME_SECTOR_COUNT = "iqn.2027-01.test.example:san0", 64 * MIB // 512
COMMAND, DATA_IN, IDENTIFICATION, READ_CAPACITY, BLOCK_OPCODES = 0x01, 0x25, b"\x12\x01\x83", b"\x9e\x10\x00", (0x88, 0x8a, 0x93)
SECTOR_OFFSET = VOLUME_SECTOR_COUNT * (1 if "--control" in sys.argv else 2)
is_remapped = threading.Event()


def relay_pdus(source, destination, commands_by_tag):
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while len(header := bytearray(source.recv(48, socket.MSG_WAITALL))) == 48:
            opcode, length, tag = header[0] & 0x3f, int.from_bytes(header[5:8], "big"), bytes(header[16:20])
            data = bytearray(source.recv(length + -length % 4, socket.MSG_WAITALL) if length else b"")
            if opcode == COMMAND:
                commands_by_tag[tag] = header[32:35]
                if is_remapped.is_set() and header[32] in BLOCK_OPCODES:
                    header[34:42] = (int.from_bytes(header[34:42], "big") + SECTOR_OFFSET).to_bytes(8, "big")
            elif opcode == DATA_IN and commands_by_tag[tag] == READ_CAPACITY:
                data[:8] = (VOLUME_SECTOR_COUNT - 1).to_bytes(8, "big")
            elif opcode == DATA_IN and commands_by_tag[tag] == IDENTIFICATION and is_remapped.is_set():
                data[7 + data[7]] ^= 1  # The last byte of the first designator.
            destination.sendall(header + data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def run_proxy(listener):
    while True:
        with contextlib.suppress(ConnectionRefusedError):  # The target stops before the servers.
            sockets, commands_by_tag = (listener.accept()[0], socket.create_connection(("127.0.0.1", 3261))), {}
            for pair in sockets, sockets[::-1]:
                threading.Thread(target=relay_pdus, args=(*pair, commands_by_tag), daemon=True).start()


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        cluster.nodes["target"] = {"log": f"{cluster.directory}/target.log", "argv": [
            BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/san0", "--size=128MiB", "--listen=127.0.0.1:3261", "--target-name", TARGET_NAME]}
        cluster.start_listening_unit("target")
        threading.Thread(target=run_proxy, args=[socket.create_server(("127.0.0.1", 3260))], daemon=True).start()
        cluster.run_command("unit", "add", "san0", "--url", f"iscsi://127.0.0.1/{TARGET_NAME}/0")
        cluster.run_command("unit", "drain", "unit0")
        cluster.run_command("image", "create", "vm", "--size=4MiB")
        guest, block = cluster.connect_export("host0", "vm"), b"o" * 4096
        guest.pwrite(block, 0)
        guest.flush()
        is_remapped.set()
        threading.Timer(5, is_remapped.clear).start()
        result = read_with_timeout(guest, 4096, 0, 60)[0]
        print("read:", result)
        wait_until(lambda: not is_remapped.is_set(), 10)
        cluster.wait_for_health(30)
        print("after the correction:", flush_with_timeout(guest, 30), read_with_timeout(guest, 8, 0, 30))
        return result != "ok"


run_main(reproduce_fault)
