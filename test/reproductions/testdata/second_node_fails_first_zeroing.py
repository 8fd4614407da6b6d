#!/usr/bin/python3
"""The zeroing of a whole NBD disk is taken for a block job, if it is the first modification and its QEMU has a second node of the image.

Steps: a guest has a raw NBD disk with data. Add a second node of its image, which nothing uses. Zero the disk through its device, and let the guest write.
Expected: the write succeeds. --control writes another block first.
"""
from block_copies import DATA_SIZE, add_target_node, import_random_image
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main

WRITE_SCRIPT = "dd if=/dev/urandom of=/dev/vda bs=4k count=1 seek=1000 oflag=direct conv=fsync"


def is_reproduced() -> bool:
    with GuestCluster("--servers=1", "--units=1", "--unit-size=1GiB", "--hosts=1") as cluster:
        import_random_image(cluster)
        socket_path = cluster.attach_image("host0", "vm1", "--nbd")
        machine = Machine(cluster, format_nbd_disk(socket_path))
        add_target_node(machine, socket_path)
        if IS_CONTROL:
            machine.run_script(WRITE_SCRIPT)
        machine.execute_command("human-monitor-command", {"command-line": f'qemu-io -d /machine/peripheral/device0/virtio-backend "write -z -u 0 {DATA_SIZE}"'})
        machine.start_script(WRITE_SCRIPT)
        status, output = machine.wait_for_script()
        print(f"exit status {status}: {output}")
        return status != 0


run_main(is_reproduced)
