#!/usr/bin/python3
"""The repetition of a discard that a full thin target has rejected succeeds, and a restore then brings the discarded data back.

1. A guest saves 8 MiB on a third-party unit. Take a backup. The target's thin pool fills.
2. The guest discards 4 MiB, which gives ENOSPC. It reads that range, repeats the discard, and flushes. Both succeed.
3. The servers are lost. The pool gets space. Restore the backup.

Expected: the repetition fails too and the range keeps its data, or it succeeds and the range stays zero, also after the restore.
With --control, the pool does not fill.
"""
import contextlib
import socket
import threading

import nbd
from cluster import BINARY, MIB, Cluster, flush_with_timeout, wait_for_reply
from disaster import SERVERS, destroy_node, restore_backup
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
    with Cluster("--units=1", "--hosts=2", "--unit-size=256MiB") as cluster:
        cluster.nodes["target"] = {"log": f"{cluster.directory}/target.log", "argv": [
            BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/san0", "--size=64MiB", f"--listen=127.0.0.1:{TARGET_PORT}", "--target-name", TARGET_NAME]}
        cluster.start_listening_unit("target")
        threading.Thread(target=run_proxy, args=[socket.create_server(("127.0.0.1", PROXY_PORT))], daemon=True).start()
        cluster.run_command("unit", "add", "san0", "--url", f"iscsi://127.0.0.1:{PROXY_PORT}/{TARGET_NAME}/0")
        cluster.run_command("unit", "drain", "unit0")
        cluster.run_command("image", "create", "vm", "--size=8MiB")
        guest, backup_path = cluster.connect_export("host0", "vm"), f"{cluster.directory}/metadata.backup"
        guest.pwrite(b"x" * 8 * MIB, 0, nbd.CMD_FLAG_FUA)
        cluster.run_command("backup", backup_path)
        if not is_control:
            is_full.set()
        print("first discard:", wait_for_reply(guest, guest.aio_trim(4 * MIB, 0), 20), "bytes of x:", bytes(guest.pread(4 * MIB, 0)).count(b"x"))
        results = [wait_for_reply(guest, guest.aio_trim(4 * MIB, 0), 20), flush_with_timeout(guest, 20)]
        print("second discard and flush:", results)
        expected_data = bytes(4 * MIB) if results[0] == "ok" else b"x" * 4 * MIB
        if guest.pread(4 * MIB, 0) != expected_data:
            return True
        for name in SERVERS:
            destroy_node(cluster, name)
        is_full.clear()
        assert restore_backup(cluster, backup_path)
        data = bytes(cluster.connect_export("host1", "vm").pread(4 * MIB, 0))
        print("bytes of x after the restore:", data.count(b"x"))
        return data != expected_data


run_main(reproduce_fault)
