#!/usr/bin/python3
"""'image resize' permanently fails a hot-plugged NBD disk without reconnect-delay, if QEMU's command line has had that export with one.

Steps: a QEMU starts with an NBD node that has reconnect-delay. Delete the node, and add it again without that option. Write, grow the image, and write again.
Expected: both writes succeed, and the disk keeps its size. --control does not resize the image.
"""
from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main


class StoppedMachine(Machine):
    def wait_for_boot(self, timeout_seconds: int = 0) -> None:
        pass


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        cluster.run_command("image", "create", "disk", "--size", "8MiB")
        socket_path = cluster.attach_image("host0", "disk", "--nbd")
        machine = StoppedMachine(cluster, ["-S", *format_nbd_disk(socket_path)[:2]])
        machine.execute_command("blockdev-del", {"node-name": "disk0"})
        machine.execute_command("blockdev-add", {"driver": "nbd", "node-name": "disk0", "server": {"type": "unix", "path": socket_path}})

        def write_pattern(pattern: int) -> bool:
            machine.execute_command("human-monitor-command", {"command-line": f'qemu-io disk0 "write -f -P {pattern} 0 4k"'})
            reader = cluster.connect_export("host0", "disk//readonly")
            is_saved = reader.pread(1, 0)[0] == pattern
            reader.shutdown()
            return is_saved

        assert write_pattern(0x41)
        if not IS_CONTROL:
            cluster.run_command("image", "resize", "disk", "--size", "16MiB")
            wait_until(lambda: "making an NBD client reconnect" in cluster.read_log("host0", 100), 5)
        is_saved = write_pattern(0x42)
        print("the second write is saved:", is_saved)
        return not is_saved


run_main(is_reproduced)
