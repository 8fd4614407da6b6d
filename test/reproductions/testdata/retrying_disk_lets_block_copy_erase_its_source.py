#!/usr/bin/python3
"""A second node that opens while the disk retries its connection is taken for that disk. A block copy onto it erases the image, however much later.

Steps: the agent is killed, and the guest reads, so QEMU tries to reconnect after 1, 3, 7, 15 and 31 s. The agent starts after 16 s.
Run blockdev-add for the same export. Once the guest's read has completed, run blockdev-mirror from the disk onto that node.
Expected: the job fails, and erases nothing. --control adds the node after the read has completed.
"""
import time

from block_copies import READ_SCRIPT, add_target_node, import_random_image, run_block_copy
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main

OUTAGE_SECONDS = 16


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        data = import_random_image(cluster)
        socket_path = cluster.attach_image("host0", "vm1", "--nbd")
        machine = Machine(cluster, format_nbd_disk(socket_path))
        cluster.stop_node("host0")
        machine.start_script(READ_SCRIPT)
        time.sleep(OUTAGE_SECONDS)
        cluster.start_node("host0")
        assert cluster.attach_image("host0", "vm1", "--nbd") == socket_path
        if not IS_CONTROL:
            add_target_node(machine, socket_path)
        assert machine.wait_for_script()[0] == 0
        if IS_CONTROL:
            add_target_node(machine, socket_path)
        return run_block_copy(cluster, machine, data)


run_main(is_reproduced)
