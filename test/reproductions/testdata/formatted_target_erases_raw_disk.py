#!/usr/bin/python3
"""Formatting a block copy's target erases a raw disk, if that target is the disk's own image and the format begins with no qcow2 header.

Steps: a guest has a raw disk over NBD. Add a second node of its image, and run blockdev-create for LUKS on it, as 'virsh blockcopy' does for an encrypted target.
Expected: the job fails, and changes nothing. --control gives the job an unrelated node.
"""
from block_copies import DATA_SIZE, finish_block_copy, import_random_image
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        data = import_random_image(cluster)
        socket_path = cluster.attach_image("host0", "vm1", "--nbd")
        machine = Machine(cluster, format_nbd_disk(socket_path))
        machine.execute_command("blockdev-add", {"driver": "nbd", "node-name": "target", "server": {"type": "unix", "path": socket_path}})
        machine.execute_command("blockdev-add", {"driver": "null-co", "node-name": "other", "size": DATA_SIZE})
        machine.execute_command("object-add", {"qom-type": "secret", "id": "key", "data": "passphrase"})
        options = {"driver": "luks", "file": "other" if IS_CONTROL else "target", "size": DATA_SIZE // 2, "key-secret": "key", "iter-time": 10}
        machine.execute_command("blockdev-create", {"job-id": "format", "options": options})
        return finish_block_copy(cluster, machine, data)


run_main(is_reproduced)
