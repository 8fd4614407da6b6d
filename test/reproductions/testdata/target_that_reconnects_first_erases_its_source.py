#!/usr/bin/python3
"""A block copy onto its own image loses its guard if the target reconnects while the source is retrying. It erases the image.

Steps: a guest's QEMU has a second node of its disk. The agent is killed. blockdev-mirror starts, so the target tries to reconnect after 1, 3, 7 and 15 s.
The guest reads 4 s later, so the source tries after 5, 7, 11 and 19 s. The agent starts after 12 s.
Expected: the job fails, and erases nothing. --control omits the guest's read.
"""
import time

from block_copies import READ_SCRIPT, add_target_node, finish_block_copy, import_random_image, start_block_copy
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main

READ_DELAY_SECONDS, OUTAGE_SECONDS = 4, 12


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        data = import_random_image(cluster)
        socket_path = cluster.attach_image("host0", "vm1", "--nbd")
        machine = Machine(cluster, format_nbd_disk(socket_path))
        add_target_node(machine, socket_path)
        cluster.stop_node("host0")
        start_block_copy(machine)
        time.sleep(READ_DELAY_SECONDS)
        if not IS_CONTROL:
            machine.start_script(READ_SCRIPT)
        time.sleep(OUTAGE_SECONDS - READ_DELAY_SECONDS)
        cluster.start_node("host0")
        return finish_block_copy(cluster, machine, data)


run_main(is_reproduced)
