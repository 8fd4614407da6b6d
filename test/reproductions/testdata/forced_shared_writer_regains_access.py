#!/usr/bin/python3
"""A shared image's writer that --force has revoked writes again.

Steps: a guest on host0 writes the shared image vm. 'image resize --size=1MiB --force' runs (--import: 'image import --overwrite --force').
Then another process on host0 opens vm (--fence: 'host fence host0' runs; --restart: the agent restarts first). Both write block 0, the old guest last.
Expected: the old guest's reconnection, write or flush fails, and the new process can write. --control opens vm on host1 instead.
"""
import sys
import time

import nbd
from cluster import MIB, Cluster, flush_with_timeout, write_with_timeout
from go_client import run_main


def save_block(handle, block):
    return (write_with_timeout(handle, block, 0), flush_with_timeout(handle)) == ("ok", "ok")


def is_writable_after_reconnection(cluster, block):
    try:
        return save_block(cluster.connect_export("host0", "vm"), block)
    except nbd.Error:
        return False


def main(is_control):
    with Cluster("--units=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=8MiB", "--shared")
        guest, block, source_path = cluster.connect_export("host0", "vm"), b"guest..." * 512, f"{cluster.directory}/source.raw"
        guest.pwrite(b"original" * MIB, 0)
        guest.flush()
        if "--import" in sys.argv:
            with open(source_path, "wb") as source:
                source.write(b"imported" * MIB)
            cluster.run_command("image", "import", source_path, "vm", "--overwrite", "--force")
        else:
            cluster.run_command("image", "resize", "vm", "--size=1MiB", "--force")
        if "--fence" in sys.argv and not is_control:
            cluster.run_command("host", "fence", "host0")
        if "--restart" in sys.argv and not is_control:
            cluster.stop_node("host0")
            cluster.start_node("host0")
            try:
                guest = cluster.connect_export("host0", "vm")
            except nbd.Error as error:
                print(f"revoked guest: {error}")
                successor = cluster.connect_export("host0", "vm//guest")
                return not save_block(successor, block) or is_writable_after_reconnection(cluster, block)
        time.sleep(3)
        is_other_host = is_control or {"--fence", "--restart"} & set(sys.argv)
        successor = cluster.connect_export("host1" if is_other_host else "host0", "vm//guest")
        successor_results = write_with_timeout(successor, b"new....." * 512, 0), flush_with_timeout(successor)
        results = write_with_timeout(guest, block, 0), flush_with_timeout(guest)
        content = bytes(cluster.connect_export("host1", "vm//readonly").pread(8, 0))
        print(f"new process: {successor_results}; revoked guest: {results}; host1 reads {content}")
        return results == ("ok", "ok") or successor_results != ("ok", "ok")


run_main(main)
