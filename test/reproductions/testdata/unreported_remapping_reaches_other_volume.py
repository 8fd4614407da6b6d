#!/usr/bin/python3
"""A third-party target maps a LUN to another volume, without a unit attention, and a guest uses that volume.

Steps: a proxy presents each half of one disk as a volume with its own designator. A guest saves a block. While the servers are paused, the
proxy remaps the LUN and the guest reads that block, or with --write overwrites and flushes it. The mapping is then corrected.
Expected: no read returns other data, and a completed flush is kept. --control does not remap.
"""
import contextlib
import signal
import socket
import sys
import threading

from cluster import BINARY, MIB, Cluster, flush_with_timeout, read_with_timeout, write_with_timeout
from disaster import SERVERS, describe_read
from go_client import run_main

TARGET_NAME, VOLUME_SECTOR_COUNT = "iqn.2027-01.test.example:san0", 64 * MIB // 512
COMMAND, DATA_IN, IDENTIFICATION, READ_CAPACITY, BLOCK_OPCODES = 0x01, 0x25, b"\x12\x01\x83", b"\x9e\x10\x00", (0x88, 0x8a, 0x93)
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
                    header[34:42] = (int.from_bytes(header[34:42], "big") + VOLUME_SECTOR_COUNT).to_bytes(8, "big")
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
        guest, old_block, new_block = cluster.connect_export("host0", "vm"), b"o" * 4096, b"n" * 4096
        guest.pwrite(old_block, 0)
        guest.flush()
        for name in SERVERS:
            cluster.signal_node(name, signal.SIGSTOP)
        if not is_control:
            is_remapped.set()
        is_read_wrong, expected_blocks = False, [old_block]
        if "--write" in sys.argv:
            is_saved = write_with_timeout(guest, new_block, 0, 3) == "ok" and flush_with_timeout(guest, 3) == "ok"
            expected_blocks = [new_block] if is_saved else [old_block, new_block]
            print("the write was saved:", is_saved)
        else:
            result, data = read_with_timeout(guest, 4096, 0, 3)
            is_read_wrong = result == "ok" and data != old_block
            print("read:", describe_read(result, data, old_block))
        is_remapped.clear()
        for name in SERVERS:
            cluster.signal_node(name, signal.SIGCONT)
        result, data = read_with_timeout(guest, 4096, 0, 60)
        print("read after the correction:", describe_read(result, data, expected_blocks[-1]))
        return is_read_wrong or data not in expected_blocks


if __name__ == "__main__":
    run_main(reproduce_fault)
