#!/usr/bin/python3
"""The refusal of block copies must spare a disk whose first modification after an agent crash equals a job's.

Steps: a QEMU has one NBD disk. Restart the agent with SIGKILL, and zero the whole disk.
Expected: the zeroing succeeds, once no second node has connected. --control does not restart the agent.
"""
from cluster import MIB
from guests import IS_CONTROL, GuestCluster, run_main
from paused_machines import PausedMachine


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        cluster.run_command("image", "create", "disk", "--size", "8MiB")
        machine = PausedMachine(cluster, "host0")
        machine.write_pattern(0x41)
        if not IS_CONTROL:
            cluster.restart_node("host0")
        reader = cluster.connect_export("host0", "disk//readonly", 60)
        assert reader.pread(1, 0) == b"\x41"
        machine.execute_command("human-monitor-command", {"command-line": f'qemu-io -d /machine/peripheral/device0/virtio-backend "write -z -u 0 {8 * MIB}"'})
        return reader.pread(1, 0) != b"\0"


run_main(is_reproduced)
