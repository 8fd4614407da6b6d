#!/usr/bin/python3
"""A store whose key files are missing and whose store.json is corrupt starts without its key, and then replaces the last copy of it.

Steps: a guest saves 1 MiB on an unmirrored unit. The unit stops. Both key files are deleted, and one bit of the size in store.json is flipped. The unit starts.
Expected: it refuses to start, as docs/storage.md says, and changes nothing. The operator can then correct that bit, and the guest reads its data.
--control empties the key files instead of deleting them.
"""
import os
import signal
import time

import nbd
from cluster import MIB, Cluster, read_with_timeout, wait_until
from load import run_main
from store_files import get_store_path


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        guest, data = cluster.connect_export("host0", "vm"), os.urandom(MIB)
        guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        cluster.stop_node("unit0", signal.SIGTERM)
        manifest_path = get_store_path(cluster.nodes["unit0"], "store.json")
        for path in manifest_path.parent.glob("checksum-key-*"):
            path.write_text("") if is_control else path.unlink()
        intact_manifest = manifest_path.read_text()
        corrupt_manifest = intact_manifest.replace("268435456", "268435457")
        manifest_path.write_text(corrupt_manifest)
        cluster.start_node("unit0")
        assert wait_until(lambda: not cluster.is_node_running("unit0") or cluster.read_log("unit0", 0).count("unit is listening") > 1, 60)
        if not cluster.is_node_running("unit0") and manifest_path.read_text() == corrupt_manifest:
            cluster.stop_node("unit0")
            manifest_path.write_text(intact_manifest)
            cluster.start_listening_unit("unit0")
        time.sleep(3)
        result, actual = read_with_timeout(guest, MIB, 0, 30)
        print(f"read: {result}; store.json was {intact_manifest.split()}, and is {manifest_path.read_text().split()}")
        return actual != data


run_main(main)
