#!/usr/bin/python3
"""With huge pages, 64 MiB of first writes that wait for a server stop a vhost-user guest's read of a committed extent.

1. A front end has a second memory region of huge pages. It never touches that, so the host needs no pool of them.
2. The guest writes, flushes and reads block 0. All servers are paused.
3. It submits 20 first writes of 4 MiB, and reads block 0.

Expected: the read completes within 10 s. --control gives that region ordinary pages.
"""
import fcntl
import os
import signal
import struct

import vhost_disk
from cluster import GIB, MIB
from guests import IS_CONTROL, GuestCluster, run_main
from vhost_disk import FLUSH, FRONTEND_ADDRESS, READ, SET_MEMORY_TABLE, WRITE, Request, VhostDisk

vhost_disk.SLOT_DATA_SIZE = 4 * MIB
vhost_disk.MEMORY_SIZE = vhost_disk.DATA_ADDRESS + vhost_disk.SLOT_COUNT * vhost_disk.SLOT_DATA_SIZE
REGION_ADDRESS, REGION_SIZE = 4 * GIB, 2 * MIB


class TwoRegionDisk(VhostDisk):
    def send_message(self, message_type, payload=b"", files=()):
        if message_type == SET_MEMORY_TABLE:
            region_file = os.memfd_create("region", os.MFD_ALLOW_SEALING | (0 if IS_CONTROL else os.MFD_HUGETLB))
            os.ftruncate(region_file, REGION_SIZE)
            fcntl.fcntl(region_file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)
            payload = struct.pack("II8Q", 2, 0, 0, vhost_disk.MEMORY_SIZE, FRONTEND_ADDRESS, 0, REGION_ADDRESS, REGION_SIZE, 2 * FRONTEND_ADDRESS, 0)
            files = [self.memory_file, region_file]
        super().send_message(message_type, payload, files)


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "disk", "--size=4GiB")
        disk = TwoRegionDisk(cluster.attach_image("host0", "disk"))
        disk.start_ring()
        for request in Request(WRITE, data=b"1" * 4096), Request(FLUSH), Request(READ, length=4096):
            assert disk.execute_requests(request) == [0]
        for server in cluster.list_servers():
            cluster.signal_node(server, signal.SIGSTOP)
        disk.submit_requests(*[Request(WRITE, GIB + index * 4 * MIB, data=b"2" * 4 * MIB) for index in range(20)])
        statuses = disk.execute_requests(Request(READ, length=4096), timeout_seconds=10)
        print("status of the read:", statuses)
        return statuses != [0]


run_main(is_reproduced)
