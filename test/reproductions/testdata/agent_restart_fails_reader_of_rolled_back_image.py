#!/usr/bin/python3
"""An orderly agent restart fails the disk of a guest that opened an image read-only beside its holder, if that image was ever rolled back.

Steps: roll an unused image back to a snapshot. Then a guest on host0 opens it, and one on host1, which is therefore read-only, as with
a base image on a socket without --read-only. Restart the agent of host1 with SIGTERM. Its guest reconnects and reads.
Expected: it reads its data, because nothing has changed since its open. --control omits the rollback. --shrink shrinks the unused image instead.
"""
import signal
import sys

import nbd
from cluster import read_with_timeout
from load import run_main
from snapshot_cluster import SnapshotCluster

DATA = b"saved data"


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "base", "--size=8MiB")
        cluster.write_image("base", DATA)
        if "--shrink" in sys.argv:
            cluster.run_command("image", "resize", "base", "--size=4MiB", "--allow-shrink")
        else:
            cluster.run_command("snapshot", "create", "base@v1")
            if not is_control:
                cluster.run_command("snapshot", "rollback", "base@v1")
        holder, reader = (cluster.connect_export(host, "base//guest") for host in ("host0", "host1"))
        assert not holder.is_read_only() and reader.is_read_only() and reader.pread(len(DATA), 0) == DATA

        cluster.stop_node("host1", signal.SIGTERM)
        cluster.start_node("host1")
        try:
            result = read_with_timeout(cluster.connect_export("host1", "base//guest", 60), len(DATA), 0, 60)
        except nbd.Error as error:
            result = error.string
        print("after the restart the reader gets:", result)
        return result != ("ok", DATA)


run_main(main)
