#!/usr/bin/python3
"""A discard on a full thin third-party target gets ENOSPC, in a cluster that has had a backup.

Steps: a guest saves 8 MiB on a third-party unit; take a backup. A proxy then makes the target reject every write. The guest discards 4 MiB.
Expected: the discard succeeds. --control takes no backup.
"""
import socket
import threading

import nbd
from cluster import BINARY, MIB, Cluster, wait_for_reply
from full_thin_target_hangs_discard import PROXY_PORT, TARGET_NAME, TARGET_PORT, is_full, run_proxy
from go_client import run_main


def main(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        cluster.nodes["target"] = {"log": f"{cluster.directory}/target.log", "argv": [
            BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/san0", "--size=64MiB", f"--listen=127.0.0.1:{TARGET_PORT}", "--target-name", TARGET_NAME]}
        cluster.start_listening_unit("target")
        threading.Thread(target=run_proxy, args=[socket.create_server(("127.0.0.1", PROXY_PORT))], daemon=True).start()
        cluster.run_command("unit", "add", "san0", "--url", f"iscsi://127.0.0.1:{PROXY_PORT}/{TARGET_NAME}/0")
        cluster.run_command("unit", "drain", "unit0")
        cluster.run_command("image", "create", "vm", "--size=8MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"x" * 8 * MIB, 0, nbd.CMD_FLAG_FUA)
        if not is_control:
            cluster.run_command("backup", f"{cluster.directory}/metadata.backup")
        is_full.set()
        result = wait_for_reply(guest, guest.aio_trim(4 * MIB, 0), 30)
        print("the discard:", result)
        assert result in ("ok", "ENOSPC")
        return result == "ENOSPC"


run_main(main)
