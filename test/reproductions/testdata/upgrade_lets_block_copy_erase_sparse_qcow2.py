#!/usr/bin/python3
"""After an upgrade from 0.4.0, a block copy onto itself erases an idle qcow2 disk that has no data in its first 32 MiB.

Steps: a QEMU has a qcow2 disk over NBD with data only at 100 MiB, on release 0.4.0. Every node is upgraded with SIGTERM.
Run blockdev-add for the same export, and blockdev-mirror from the disk onto it.
Expected: the job erases nothing. --control starts with the new binary. --release=PATH names a binary of 0.4.0.
"""
import subprocess

import cluster as cluster_module
from block_copies import start_block_copy
from cluster import BINARY, wait_until
from earlier_release import find_release, restart_with_binary
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main, run_shell


def is_reproduced() -> bool:
    cluster_module.BINARY = BINARY if IS_CONTROL else find_release("d11f8d10")
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        cluster.run_command("image", "create", "disk", "--size", "256MiB")
        path, exported_path = f"{cluster.directory}/disk.qcow2", f"{cluster.directory}/exported.qcow2"
        run_shell(f"qemu-img create -f qcow2 {path} 200M && qemu-io -c 'write 100M 2M' {path}")
        run_shell(f"qemu-img convert -n -f raw -O raw {path} '{cluster.format_url('host0', 'disk')}'")
        socket_path = cluster.attach_image("host0", "disk", "--nbd")
        machine = Machine(cluster, format_nbd_disk(socket_path, image_format="qcow2"))
        cluster_module.BINARY = BINARY
        restart_with_binary(cluster, BINARY)
        assert cluster.wait_for_health()
        machine.execute_command("blockdev-add", {"driver": "qcow2", "node-name": "target", "discard": "unmap", "file": {
            "driver": "nbd", "reconnect-delay": 600, "server": {"type": "unix", "path": socket_path}}})
        start_block_copy(machine)
        assert wait_until(lambda: machine.execute_command("query-jobs")[0]["status"] in ("ready", "concluded"), 60)
        print(f"job: {machine.execute_command('query-jobs')[0]}")
        machine.process.terminate()
        machine.process.wait()
        cluster.run_command("image", "export", "disk", exported_path, "--allow-writes")
        return subprocess.run(["qemu-img", "compare", path, exported_path]).returncode != 0


run_main(is_reproduced)
