#!/usr/bin/python3
"""After an agent crash, a guest's NBD disk is taken for a block job's target if its QEMU has an idle read-only node of the image. Its writes fail permanently.

Steps: a QEMU has a disk with reconnect-delay, and gets a second node on the read-only socket of that image. Restart the agent with SIGKILL.
Write 1 MiB at the start of the disk, delete the second node, and write 4 KiB.
Expected: every write is saved, as in release 0.4.0. --control does not restart the agent.
"""
from cluster import MIB
from guests import IS_CONTROL, GuestCluster, run_main
from paused_machines import PausedMachine


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        cluster.run_command("image", "create", "disk", "--size", "8MiB")
        machine = PausedMachine(cluster, "host0")

        def save_pattern(pattern: int, offset: int, length: int) -> bool:
            request = f"write -f -P {pattern} {offset} {length}"
            machine.execute_command("human-monitor-command", {"command-line": f'qemu-io -d /machine/peripheral/device0/virtio-backend "{request}"'})
            reader = cluster.connect_export("host0", "disk//readonly")
            is_saved = reader.pread(1, offset)[0] == pattern
            reader.shutdown()
            return is_saved

        server = {"type": "unix", "path": cluster.attach_image("host0", "disk", "--nbd", "--read-only")}
        machine.execute_command("blockdev-add", {"driver": "nbd", "node-name": "second", "read-only": True, "reconnect-delay": 600, "server": server})
        assert save_pattern(0x41, 0, MIB)
        if not IS_CONTROL:
            cluster.restart_node("host0")
            assert cluster.connect_export("host0", "disk//readonly", 60)
        results = [save_pattern(0x42, 0, MIB)]
        machine.execute_command("blockdev-del", {"node-name": "second"})
        results.append(save_pattern(0x43, 4 * MIB, 4096))
        print("saved beside the second node, and after its deletion:", results)
        print(*[line for line in cluster.read_log("host0", 100).splitlines() if "block job" in line][:1])
        return not all(results)


run_main(is_reproduced)
