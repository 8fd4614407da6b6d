#!/usr/bin/python3
"""A third-party target maps a LUN to another volume without a unit attention, and a guest's write lands on that volume too.

Steps: a proxy presents each half of one disk as a volume. While the servers are paused, it remaps the LUN and the guest writes.
The mapping is corrected. To inspect the other volume, the proxy then presents it with the first one's designator.
Expected: the other volume holds only zeros. --control does not remap during the write.
"""
import signal
import socket
import threading

import nbd
import unreported_remapping_reaches_other_volume as proxy
from cluster import BINARY, Cluster, flush_with_timeout, wait_until
from disaster import SERVERS
from go_client import run_main


def main(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.nodes["target"] = {"log": f"{cluster.directory}/target.log", "argv": [
            BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/san0", "--size=128MiB", "--listen=127.0.0.1:3261", "--target-name", proxy.TARGET_NAME]}
        cluster.start_node("target")
        assert wait_until(lambda: "listening" in cluster.read_log("target", 50), 60)
        threading.Thread(target=proxy.run_proxy, args=[socket.create_server(("127.0.0.1", 3260))], daemon=True).start()
        cluster.run_command("unit", "add", "san0", "--url", f"iscsi://127.0.0.1/{proxy.TARGET_NAME}/0")
        cluster.run_command("unit", "drain", "unit0")
        cluster.run_command("image", "create", "vm", "--size=4MiB")
        guest, new_block = cluster.connect_export("host0", "vm"), b"n" * 4096
        guest.pwrite(b"o" * 4096, 0, nbd.CMD_FLAG_FUA)
        for name in SERVERS:
            cluster.signal_node(name, signal.SIGSTOP)
        if not is_control:
            proxy.is_remapped.set()
        guest.pwrite(new_block, 0)
        flush_with_timeout(guest, 3)
        proxy.is_remapped.clear()
        for name in SERVERS:
            cluster.signal_node(name, signal.SIGCONT)
        assert flush_with_timeout(guest, 40) == "ok" and guest.pread(4096, 0) == new_block
        for name in SERVERS:
            cluster.signal_node(name, signal.SIGSTOP)
        proxy.IDENTIFICATION = None
        proxy.is_remapped.set()
        data = guest.pread(4096, 0)
        print("the other volume holds", bytes(data[:8]))
        return data == new_block


run_main(main)
