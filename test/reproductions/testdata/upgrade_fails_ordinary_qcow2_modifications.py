#!/usr/bin/python3
"""After an upgrade from 0.4.0, an ordinary write or discard of a qcow2 disk over NBD is taken for a block job. All later writes fail.

Steps: a QEMU has one qcow2 disk with extended_l2=on, and writes 4 KiB at offset 0. Every node is upgraded with SIGTERM. It writes 4 KiB at 16 KiB.
With --discard, the disk has the default options and data only at 100 MiB, and the modification is a discard there.
Expected: later writes succeed. --control starts with the new binary. --release=PATH names a binary of 0.4.0.
"""
import sys

import cluster as cluster_module
from cluster import BINARY
from earlier_release import find_release, restart_with_binary
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main, run_shell

OPTIONS, FIRST_REQUEST, SECOND_REQUEST = (("extended_l2=off", "write 100M 2M", "discard 100M 1M") if "--discard" in sys.argv else
                                          ("extended_l2=on", "write 0 4k", "write 16k 4k"))


def submit_request(machine: Machine, request: str) -> None:
    for command in (request, "flush"):
        machine.execute_command("human-monitor-command", {"command-line": f'qemu-io -d /machine/peripheral/device0/virtio-backend "{command}"'})


def is_reproduced() -> bool:
    cluster_module.BINARY = BINARY if IS_CONTROL else find_release("d11f8d10")
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        cluster.run_command("image", "create", "disk", "--size", "256MiB")
        path = f"{cluster.directory}/empty.qcow2"
        run_shell(f"qemu-img create -f qcow2 -o {OPTIONS} {path} 200M && qemu-img convert -n -f raw -O raw {path} '{cluster.format_url('host0', 'disk')}'")
        machine = Machine(cluster, format_nbd_disk(cluster.attach_image("host0", "disk", "--nbd"), image_format="qcow2"))
        submit_request(machine, FIRST_REQUEST)
        cluster_module.BINARY = BINARY
        restart_with_binary(cluster, BINARY)
        assert cluster.wait_for_health()
        submit_request(machine, SECOND_REQUEST)
        machine.start_script("dd if=/dev/urandom of=/dev/vda bs=4k seek=38400 count=1 oflag=direct conv=fsync")
        status, output = machine.wait_for_script()
        print(f"the guest's next write: {output}")
        return status != 0


run_main(is_reproduced)
