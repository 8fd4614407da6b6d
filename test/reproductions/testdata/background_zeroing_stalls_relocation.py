#!/usr/bin/python3
"""A relocation waits behind the zeroing of a deleted image on a third-party unit, while its guest has no layout.

Steps: a proxy limits WRITE SAME to 100 MiB/s on each session, as on a disk that writes the zeros. Take a backup and delete an image of 12 GiB.
Relocate another image of 72 MiB, whose guest keeps overwriting and flushing one block.
Expected: the relocation succeeds, and no write and flush wait 5 s. --control keeps the large image.
--discard discards 64 MiB in place of the relocation. --kill also kills host0; the guest's restart on host1 must then take under 5 s.
"""
import contextlib
import socket
import sys
import threading
import time

import nbd
from cluster import BINARY, GIB, MIB, Cluster, flush_with_timeout, wait_for_reply, write_with_timeout
from go_client import run_main

TARGET_NAME, ZEROING_RATE = "iqn.2027-01.test.example:san0", 100 * MIB
is_throttled = threading.Event()


def copy_replies(target, initiator):
    with contextlib.suppress(OSError):
        while data := target.recv(MIB):
            initiator.sendall(data)
        initiator.shutdown(socket.SHUT_RDWR)


def copy_requests(initiator, target):
    with contextlib.suppress(OSError):
        while len(header := initiator.recv(48, socket.MSG_WAITALL)) == 48:
            length = int.from_bytes(header[5:8], "big")
            data = initiator.recv(length + -length % 4, socket.MSG_WAITALL) if length else b""
            if is_throttled.is_set() and header[0] & 0x3f == 1 and header[32] == 0x93:  # WRITE SAME (16).
                time.sleep(int.from_bytes(header[42:46], "big") * 512 / ZEROING_RATE)
            target.sendall(header + data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener):
    while True:
        try:
            initiator, target = listener.accept()[0], socket.create_connection(("127.0.0.1", 3261))
        except OSError:
            continue
        for function, arguments in (copy_requests, (initiator, target)), (copy_replies, (target, initiator)):
            arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=function, args=arguments, daemon=True).start()


def add_target(cluster):
    cluster.nodes["target"] = {"log": f"{cluster.directory}/target.log", "argv": [
        BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/san0", "--size=32GiB", "--listen=127.0.0.1:3261", "--target-name", TARGET_NAME]}
    cluster.start_listening_unit("target")
    threading.Thread(target=serve_proxy, args=(socket.create_server(("127.0.0.1", 3260)),), daemon=True).start()
    cluster.run_command("unit", "add", "san0", "--url", f"iscsi://127.0.0.1:3260/{TARGET_NAME}/0", "--overwrite")
    cluster.run_command("unit", "drain", "unit0")


def allocate_large_image(cluster):
    cluster.run_command("image", "create", "large", "--size=12GiB")
    guest = cluster.connect_export("host1", "large")
    for offset in range(0, 12 * GIB, 32 * MIB):
        guest.zero(32 * MIB, offset, nbd.CMD_FLAG_NO_HOLE)
        guest.pwrite(b"x" * 4096, offset)
    guest.flush()
    return guest


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        add_target(cluster)
        allocate_large_image(cluster).shutdown()
        cluster.run_command("image", "create", "vm", "--size=1GiB")
        guest = cluster.connect_export("host0", "vm")
        for offset in range(0, 72 * MIB, MIB):
            guest.pwrite(b"x" * 4096, offset)
        guest.flush()
        cluster.run_command("unit", "drain", "unit0", "--cancel")
        cluster.run_command("backup", f"{cluster.directory}/metadata.backup")
        time.sleep(3)
        is_throttled.set()
        if not is_control:
            cluster.run_command("image", "delete", "large", "--force")
        time.sleep(2)

        start_time, outputs = time.monotonic(), []
        if not {"--discard", "--kill"} & set(sys.argv):
            thread = threading.Thread(target=lambda: outputs.append(cluster.run_command("image", "relocate", "vm", "--to=unit0", check=False)))
            thread.start()
            is_running = lambda: thread.join(0.1) or thread.is_alive()
        else:
            cookie = guest.aio_trim(64 * MIB, 8 * MIB)
            is_running = lambda: wait_for_reply(guest, cookie, 0.1) == "timeout"
        if "--kill" in sys.argv:
            is_running()
            cluster.stop_node("host0")
            result = write_with_timeout(cluster.connect_export("host1", "vm//restarted", 100), b"r" * 4096, 0, 100)
            print(f"first write of the restarted guest: {result} after {time.monotonic() - start_time:.1f} s")
            return time.monotonic() - start_time > 5
        stall_seconds = 0
        while is_running():
            write_time = time.monotonic()
            assert write_with_timeout(guest, b"u" * 4096, 0, 120) == flush_with_timeout(guest, 120) == "ok"
            stall_seconds = max(stall_seconds, time.monotonic() - write_time)
        print(f"finished after {time.monotonic() - start_time:.1f} s; longest write and flush: {stall_seconds:.1f} s; output: {outputs}")
        return stall_seconds > 5 or any(outputs)


if __name__ == "__main__":
    run_main(reproduce_fault)
