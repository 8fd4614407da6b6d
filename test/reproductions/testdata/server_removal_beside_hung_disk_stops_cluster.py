#!/usr/bin/python3
"""'server remove' is accepted just after another server's disk has begun to hang, and then nothing commits.

Steps: freeze the file system of one follower, and at once remove the other. A guest writes a new extent.
Expected: the removal is refused, and the write is saved. --control removes the frozen follower instead.
"""
import subprocess

import nbd
from cluster import MIB, Cluster, write_with_timeout
from disaster import SERVERS, list_servers_by_role
from go_client import run_main


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=1GiB", mounts=dict.fromkeys(SERVERS, "200M")) as cluster:
        cluster.run_command("image", "create", "vm", "--size=1GiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
        _, frozen, working = list_servers_by_role(cluster)
        mount_point = cluster.mount_points[SERVERS.index(frozen)]
        subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
        try:
            print("server remove:", cluster.run_command("server", "remove", frozen if is_control else working, check=False))
            result = write_with_timeout(guest, b"b" * 4096, 64 * MIB, 30, nbd.CMD_FLAG_FUA)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)
        print("first write:", result)
        return result != "ok"


run_main(reproduce_fault)
