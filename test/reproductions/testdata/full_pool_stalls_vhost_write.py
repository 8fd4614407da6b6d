#!/usr/bin/python3
"""A vhost-user write to a full pool gets no reply.

Steps: another image fills the pool. A vhost-user guest writes to a new extent.
Expected: the write completes or fails within 15 s. --control does not fill the pool.
"""
from cluster import MIB, Cluster, write_with_timeout
from go_client import run_main
from pending_write_turns_enospc_into_hang import fill_pool
from vhost_disk import READ, STATUS_OK, WRITE, Request, VhostDisk, attach_socket


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=64MiB") as cluster:
        for name in ("vm", "filler"):
            cluster.run_command("image", "create", name, "--size=1GiB")
        disk, filler = VhostDisk(attach_socket(cluster, "host0", "vm")), cluster.connect_export("host0", "filler")
        disk.start_ring()
        assert disk.execute_requests(Request(READ, 0, 4096)) == [STATUS_OK]
        if not is_control:
            fill_pool(filler)
            assert write_with_timeout(filler, b"a" * MIB, 768 * MIB) == "ENOSPC"
        statuses = disk.execute_requests(Request(WRITE, data=b"b" * (MIB // 4)), timeout_seconds=15)
        print("status of the write:", statuses)
        return statuses == [None]


run_main(main)
