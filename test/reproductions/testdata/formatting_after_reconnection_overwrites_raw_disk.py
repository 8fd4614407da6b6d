#!/usr/bin/python3
"""Within 20 s of a raw NBD disk's reconnection, its QEMU can format that disk's own image as the target of a block copy.

Steps: the agent is killed and restarted, and the guest reads. Add a second node of the image, and run blockdev-create for LUKS on it.
Expected: the job fails, and changes nothing. --control does not restart the agent.
"""
from block_copies import DATA_SIZE, READ_SCRIPT, finish_block_copy, import_random_image
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main


def is_reproduced() -> bool:
    with GuestCluster("--servers=1", "--units=1", "--unit-size=1GiB", "--hosts=1") as cluster:
        data, socket_path = import_random_image(cluster), cluster.attach_image("host0", "vm1", "--nbd")
        machine = Machine(cluster, ["-object", "secret,id=key,data=passphrase", *format_nbd_disk(socket_path)])
        if not IS_CONTROL:
            cluster.restart_node("host0")
            assert cluster.attach_image("host0", "vm1", "--nbd") == socket_path
        machine.run_script(READ_SCRIPT)
        machine.execute_command("blockdev-add", {"driver": "nbd", "node-name": "target", "server": {"type": "unix", "path": socket_path}})
        options = {"driver": "luks", "file": "target", "size": DATA_SIZE // 2, "key-secret": "key", "iter-time": 10}
        machine.execute_command("blockdev-create", {"job-id": "format", "options": options})
        return finish_block_copy(cluster, machine, data)


run_main(is_reproduced)
