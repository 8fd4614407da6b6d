#!/usr/bin/python3
"""Closing a second node while the disk retries its connection ends the attachment, so a running guest's image can be deleted.

Steps: the agent is killed, and the guest reads, so QEMU tries to reconnect after 1, 3, 7, 15 and 31 s. The agent starts after 16 s.
Run blockdev-add for the same export, blockdev-del, and 'image delete'.
Expected: the image is in use, and the read completes. --control adds no node.
"""
import time

from block_copies import READ_SCRIPT, add_target_node, import_random_image
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main

OUTAGE_SECONDS = 16


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        import_random_image(cluster)
        socket_path = cluster.attach_image("host0", "vm1", "--nbd")
        machine = Machine(cluster, format_nbd_disk(socket_path))
        cluster.stop_node("host0")
        machine.start_script(READ_SCRIPT)
        time.sleep(OUTAGE_SECONDS)
        cluster.start_node("host0")
        assert cluster.attach_image("host0", "vm1", "--nbd") == socket_path
        if not IS_CONTROL:
            add_target_node(machine, socket_path)
            machine.execute_command("blockdev-del", {"node-name": "target"})
        output = cluster.run_command("image", "delete", "vm1", check=False).strip()
        print("image delete:", output or "succeeded")
        return "in use" not in output or machine.wait_for_script()[0] != 0


run_main(is_reproduced)
