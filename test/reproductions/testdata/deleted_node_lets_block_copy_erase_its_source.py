#!/usr/bin/python3
"""A block copy's target is taken for the reconnection of a read-only node that QEMU deleted while it was disconnected. The copy erases the image.

Steps: a QEMU opens a read-only node and then a disk on one socket, and the guest reads. Restart the agent with SIGKILL, and delete the read-only node.
Run blockdev-add for the same export, and blockdev-mirror from the disk onto it.
Expected: the job fails, and erases nothing. --control deletes the read-only node before the restart.
"""
import time

from block_copies import READ_SCRIPT, add_target_node, import_random_image, run_block_copy
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        data = import_random_image(cluster)
        socket_path = cluster.attach_image("host0", "vm1", "--nbd")
        reader = f"driver=nbd,node-name=reader,read-only=on,reconnect-delay=600,server.type=unix,server.path={socket_path}"
        machine = Machine(cluster, ["-blockdev", reader, *format_nbd_disk(socket_path)])
        machine.run_script(READ_SCRIPT)
        if IS_CONTROL:
            machine.execute_command("blockdev-del", {"node-name": "reader"})
            time.sleep(2)  # The agent must process NBD_CMD_DISC before SIGKILL.
        cluster.restart_node("host0")
        assert cluster.attach_image("host0", "vm1", "--nbd") == socket_path
        if not IS_CONTROL:
            machine.execute_command("blockdev-del", {"node-name": "reader"})
        add_target_node(machine, socket_path)
        return run_block_copy(cluster, machine, data)


run_main(is_reproduced)
