#!/usr/bin/python3
"""A block copy onto itself erases an idle qcow2 disk with no data in its first 32 MiB, if both nodes precede the upgrade from 0.4.0.

Steps: a QEMU has a qcow2 disk over NBD with data only at 100 MiB, on release 0.4.0. Run blockdev-add for the same export.
Every node is upgraded with SIGTERM. Run blockdev-mirror from the disk onto that node.
Expected: the job erases nothing. --control adds the node after the upgrade. --release=PATH names a binary of 0.4.0.
With --namespace, QEMU is in another network namespace instead, and the agent is killed before and after blockdev-add.
"""
import subprocess
import sys

import cluster as cluster_module
from block_copies import start_block_copy
from cluster import BINARY, wait_until
from earlier_release import find_release, restart_with_binary
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main, run_shell

HAS_OTHER_NAMESPACE = "--namespace" in sys.argv


def add_target_node(machine: Machine, socket_path: str) -> None:
    machine.execute_command("blockdev-add", {"driver": "qcow2", "node-name": "target", "discard": "unmap", "file": {
        "driver": "nbd", "reconnect-delay": 600, "server": {"type": "unix", "path": socket_path}}})


def crash_agent(cluster: GuestCluster) -> None:
    cluster.restart_node("host0")
    cluster.attach_image("host0", "disk", "--nbd")  # It returns once the agent is ready.


def is_reproduced() -> bool:
    cluster_module.BINARY = BINARY if HAS_OTHER_NAMESPACE else find_release("d11f8d10")
    with GuestCluster("--servers=1", "--units=1", "--unit-size=1GiB", "--hosts=1") as cluster:
        cluster.run_command("image", "create", "disk", "--size=256MiB")
        path, exported_path = f"{cluster.directory}/disk.qcow2", f"{cluster.directory}/exported.qcow2"
        run_shell(f"qemu-img create -f qcow2 {path} 200M && qemu-io -c 'write 100M 2M' {path}")
        run_shell(f"qemu-img convert -n -f raw -O raw {path} '{cluster.format_url('host0', 'disk')}'")
        socket_path = cluster.attach_image("host0", "disk", "--nbd")
        machine = Machine(cluster, format_nbd_disk(socket_path, image_format="qcow2"), command_prefix=("unshare", "--net") * HAS_OTHER_NAMESPACE)
        if HAS_OTHER_NAMESPACE:
            crash_agent(cluster)
        if not IS_CONTROL:
            add_target_node(machine, socket_path)
        if HAS_OTHER_NAMESPACE:
            crash_agent(cluster)
        else:
            cluster_module.BINARY = BINARY
            restart_with_binary(cluster, BINARY)
            assert cluster.wait_for_health()
        if IS_CONTROL:
            add_target_node(machine, socket_path)
        start_block_copy(machine)
        assert wait_until(lambda: machine.execute_command("query-jobs")[0]["status"] in ("ready", "concluded"), 60)
        print(f"job: {machine.execute_command('query-jobs')[0]}")
        machine.process.terminate()
        machine.process.wait()
        cluster.run_command("image", "export", "disk", exported_path, "--allow-writes")
        return subprocess.run(["qemu-img", "compare", path, exported_path]).returncode != 0


run_main(is_reproduced)
