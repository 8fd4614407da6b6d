#!/usr/bin/python3
"""After an orderly agent restart, a guest's NBD disk is taken for a block job's target if its QEMU has a second node, and its writes fail permanently.

Steps: a QEMU has 4 disks, and a read-only second node on the socket of each. Restart the agent with SIGTERM. Write 1 MiB at the start of each disk,
delete the second nodes, and write 4 KiB. The agent resumes the connections in a random order, which is why there are 4.
Expected: every write is saved. --control does not restart the agent.
"""
import signal

from cluster import MIB
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main

DISK_COUNT = 4


class StoppedMachine(Machine):
    def wait_for_boot(self, timeout_seconds: int = 0) -> None:
        pass


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        socket_paths = []
        for index in range(DISK_COUNT):
            cluster.run_command("image", "create", f"vm{index}", "--size", "8MiB")
            socket_paths.append(cluster.attach_image("host0", f"vm{index}", "--nbd"))
        machine = StoppedMachine(cluster, ["-S", *(word for index, socket_path in enumerate(socket_paths) for word in format_nbd_disk(socket_path, index)[:2])])

        def count_failed_writes(pattern: int, offset: int, length: int) -> int:
            failure_count = 0
            for index in range(DISK_COUNT):
                machine.execute_command("human-monitor-command", {"command-line": f'qemu-io disk{index} "write -f -P {pattern} {offset} {length}"'})
                reader = cluster.connect_export("host0", f"vm{index}//readonly")
                failure_count += reader.pread(1, offset)[0] != pattern
                reader.shutdown()
            return failure_count

        for index, socket_path in enumerate(socket_paths):
            machine.execute_command("blockdev-add", {"driver": "nbd", "node-name": f"second{index}", "read-only": True, "server": {"type": "unix", "path": socket_path}})
        assert count_failed_writes(0x41, 0, MIB) == 0
        if not IS_CONTROL:
            cluster.restart_node("host0", signal.SIGTERM)
        first_count = count_failed_writes(0x41, 0, MIB) + count_failed_writes(0x42, 0, MIB)
        for index in range(DISK_COUNT):
            machine.execute_command("blockdev-del", {"node-name": f"second{index}"})
        later_count = count_failed_writes(0x43, 4 * MIB, 4096)
        print(f"{first_count} writes have failed beside the second nodes, and {later_count} after their deletion")
        print(*[line for line in cluster.read_log("host0", 100).splitlines() if "WARN" in line][:1])
        return first_count + later_count > 0


run_main(is_reproduced)
