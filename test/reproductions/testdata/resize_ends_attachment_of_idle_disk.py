#!/usr/bin/python3
"""After 'image resize', closing a second node of an idle NBD disk releases the image of a live QEMU, which later writes it from an outdated view.

Steps: a QEMU on host0 has written a disk with reconnect-delay. Grow the image, so that the agent ends the connection; the idle disk does not reconnect.
Run blockdev-add for a read-only node on the same socket, and blockdev-del. Start another guest on host1, let it write, and end it. The first QEMU then writes.
Expected: the second guest is refused, because the first is live. --control does not resize the image.
"""
from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, run_main
from paused_machines import PausedMachine

FIRST_PATTERN, OTHER_PATTERN, LAST_PATTERN = 0x41, 0x42, 0x43


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "2") as cluster:
        cluster.run_command("image", "create", "disk", "--size", "8MiB")
        first = PausedMachine(cluster, "host0")
        first.write_pattern(FIRST_PATTERN)
        if not IS_CONTROL:
            cluster.run_command("image", "resize", "disk", "--size", "16MiB")
            assert wait_until(lambda: "making an NBD client reconnect" in cluster.read_log("host0", 100), 90)
        server = {"type": "unix", "path": cluster.attach_image("host0", "disk", "--nbd")}
        first.execute_command("blockdev-add", {"driver": "nbd", "node-name": "second", "read-only": True, "server": server})
        first.execute_command("blockdev-del", {"node-name": "second"})
        try:
            other = PausedMachine(cluster, "host1", uuid="6f1d2c3b-0000-4000-8000-000000000002")
        except EOFError as error:
            print("the other guest is refused:", str(error).strip().splitlines()[-1])
            return False
        other.write_pattern(OTHER_PATTERN)
        other.end_process()
        first.write_pattern(LAST_PATTERN)
        pattern = cluster.connect_export("host1", "disk//readonly").pread(1, 0)[0]
        print(f"the other guest has written {OTHER_PATTERN:#x} beside the live one, after whose next write the image has {pattern:#x}")
        return True


run_main(is_reproduced)
