#!/usr/bin/python3
"""A read-only NBD disk that is unplugged after a resize keeps its image in use until its QEMU exits.

Steps: a guest has an idle read-only disk with reconnect-delay. 'image resize' grows the image, which made the agent end the connection.
The disk is unplugged and its node deleted. QEMU does not flush a read-only node, so it neither reconnects nor sends NBD_CMD_DISC.
Expected: 'image delete' succeeds, because QEMU has closed the node's socket. --control omits the resize.
"""
from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        cluster.run_command("image", "create", "data", "--size", "8MiB")
        arguments = format_nbd_disk(cluster.attach_image("host0", "data", "--nbd", "--read-only"))
        arguments[1] += ",read-only=on"
        machine = Machine(cluster, arguments)
        if not IS_CONTROL:
            cluster.run_command("image", "resize", "data", "--size", "16MiB")
            wait_until(lambda: "making an NBD client reconnect" in cluster.read_log("host0", 100), 10)  # A correct agent keeps the connection.
        machine.execute_command("device_del", {"id": "device0"})
        assert wait_until(lambda: not machine.execute_command("query-block"), 30)
        machine.execute_command("blockdev-del", {"node-name": "disk0"})
        if wait_until(lambda: "in use" not in cluster.run_command("image", "delete", "data", check=False), 20):
            return False
        print(cluster.run_command("image", "delete", "data", check=False).strip())
        return True


run_main(is_reproduced)
