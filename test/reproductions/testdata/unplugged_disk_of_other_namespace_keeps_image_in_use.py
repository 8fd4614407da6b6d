#!/usr/bin/python3
"""The image of an NBD disk stays in use after its unplug, if that disk has reconnected from another network namespace and has not written since.

Steps: a QEMU in its own network namespace has an NBD disk. The agent is killed and restarted. The guest reads, and the disk is unplugged.
Expected: the image can be deleted within 40 s. --control lets the guest write before the unplug.
"""
from base_images import unplug_only_disk
from block_copies import READ_SCRIPT
from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, Machine, run_main


def is_reproduced() -> bool:
    with GuestCluster("--servers=1", "--units=1", "--unit-size=1GiB", "--hosts=1") as cluster:
        cluster.run_command("image", "create", "vm1", "--size=8MiB")
        socket_path, machine = cluster.attach_image("host0", "vm1", "--nbd"), Machine(cluster, [], command_prefix=("unshare", "--net"))
        machine.execute_command("blockdev-add", {"driver": "nbd", "node-name": "data", "reconnect-delay": 600, "server": {"type": "unix", "path": socket_path}})
        machine.execute_command("device_add", {"driver": "virtio-blk-pci", "id": "data", "drive": "data"})
        machine.run_script(f"until {READ_SCRIPT}; do sleep 0.1; done")
        cluster.restart_node("host0")
        machine.run_script(READ_SCRIPT)
        if IS_CONTROL:
            machine.run_script("dd if=/dev/urandom of=/dev/vda bs=4k count=1 seek=1000 oflag=direct conv=fsync")
        unplug_only_disk(machine, "data")

        def delete_image() -> bool:
            cluster.run_command("image", "delete", "vm1", check=False)
            return not cluster.query_json("image", "list")

        if wait_until(delete_image, 40):
            return False
        print(cluster.run_command("image", "delete", "vm1", check=False).strip())
        return True


run_main(is_reproduced)
