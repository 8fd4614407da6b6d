#!/usr/bin/python3
"""After a backup, a long discard must neither stall the image's other I/O nor get its healthy host fenced.

Steps: a guest has data in every 16 MiB of 2 GiB on a third-party target that answers in 60 ms. Take a backup. The guest discards those 2 GiB
and keeps writing and flushing another block (--no-flush: only writing). --reader and --move add a read-only export or 'image move' 1 s later.
--relocate and --resize add those commands. --writer and --destination add such a client.
--shared creates a shared image. --long makes the target answer in 300 ms.
--kill kills host0 during the discard; the guest's restart on host1 must then take under 10 s.
Expected: no fence, no write or flush waits 5 s, and the last completed write is kept. --control takes no backup.
"""
import socket
import sys
import threading
import time

from cluster import BINARY, GIB, MIB, Cluster, flush_with_timeout, read_with_timeout, wait_for_reply, write_with_timeout
from go_client import run_main

TARGET_NAME, OFFSET = "iqn.2027-01.test.example:san0", 0
is_delayed = threading.Event()


def copy_stream(source, destination, delay_seconds):
    try:
        while data := source.recv(MIB):
            time.sleep(delay_seconds * is_delayed.is_set())
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def serve_proxy(listener):
    while True:
        initiator, target = listener.accept()[0], socket.create_connection(("127.0.0.1", 3261))
        for arguments in (initiator, target, 0), (target, initiator, 0.3 if "--long" in sys.argv else 0.06):
            arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=copy_stream, args=arguments, daemon=True).start()


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        cluster.nodes["target"] = {"log": f"{cluster.directory}/target.log", "argv": [
            BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/san0", "--size=1GiB", "--listen=127.0.0.1:3261", "--target-name", TARGET_NAME]}
        cluster.start_listening_unit("target")
        threading.Thread(target=serve_proxy, args=(socket.create_server(("127.0.0.1", 3260)),), daemon=True).start()
        cluster.run_command("unit", "add", "san0", "--url", f"iscsi://127.0.0.1:3260/{TARGET_NAME}/0")
        cluster.run_command("unit", "drain", "unit0")
        cluster.run_command("image", "create", "vm", "--size=4GiB", "--extent-size=1MiB", *["--shared"] * ("--shared" in sys.argv))
        guest = cluster.connect_export("host0", "vm")
        for offset in *range(2 * GIB, 4 * GIB, 16 * MIB), OFFSET:
            guest.pwrite(b"x" * 4096, offset)
        guest.flush()
        if not is_control:
            cluster.run_command("backup", f"{cluster.directory}/metadata.backup")

        def recall_layout():
            if "--move" in sys.argv:
                print("image move:", cluster.run_command("image", "move", "vm", "--to=host1", check=False))
            elif "--relocate" in sys.argv:
                cluster.run_command("unit", "drain", "unit0", "--cancel")
                print("image relocate:", cluster.run_command("image", "relocate", "vm", "--to=unit0", check=False))
            elif "--resize" in sys.argv:
                print("image resize:", cluster.run_command("image", "resize", "vm", "--size=5GiB", check=False))
            elif "--writer" in sys.argv:
                print("write on host1:", write_with_timeout(cluster.connect_export("host1", "vm", 100), b"w" * 512, OFFSET + 4096, 100), f"after {time.monotonic() - start_time:.1f} s")
            elif "--destination" in sys.argv:
                print("open on host1:", bool(cluster.connect_export("host1", "vm//incoming", 100)), f"after {time.monotonic() - start_time:.1f} s")
            elif "--reader" in sys.argv:
                print("read on host1:", read_with_timeout(cluster.connect_export("host1", "vm//readonly"), 4096, OFFSET, 60)[0])

        guest.pwrite(b"u" * 4096, OFFSET)
        is_delayed.set()
        start_time, cookie, timer = time.monotonic(), guest.aio_trim(2 * GIB, 2 * GIB), threading.Timer(1, recall_layout)
        if "--kill" in sys.argv:
            wait_for_reply(guest, cookie, 0.5)
            cluster.stop_node("host0")
            result = write_with_timeout(cluster.connect_export("host1", "vm//restarted", 100), b"r" * 4096, OFFSET, 100)
            print(f"first write of the restarted guest: {result} after {time.monotonic() - start_time:.1f} s")
            return time.monotonic() - start_time > 10
        timer.start()
        stall_seconds, last_block = 0, None
        while (result := wait_for_reply(guest, cookie, 0.1)) == "timeout":
            write_time, block = time.monotonic(), str(time.monotonic()).encode().ljust(4096)
            if write_with_timeout(guest, block, OFFSET, 60) == "ok":
                last_block = block
            if "--no-flush" not in sys.argv:
                flush_with_timeout(guest, 120)
            stall_seconds = max(stall_seconds, time.monotonic() - write_time)
        print(f"discard: {result} after {time.monotonic() - start_time:.1f} s; longest write and flush: {stall_seconds:.1f} s")
        is_delayed.clear()
        timer.join()
        flush_with_timeout(guest)
        is_lost = last_block not in (None, cluster.connect_export("host1", "vm//readonly").pread(4096, OFFSET))
        fences = [line for line in cluster.run_command("events").splitlines() if "fence" in line]
        print("the last completed write is lost:", is_lost, "fences:", fences)
        return is_lost or bool(fences) or stall_seconds > 5


run_main(reproduce_fault)
