#!/usr/bin/python3
"""A block copy of an idle LUKS disk onto itself was expected to erase it, if the agent cannot identify that disk's socket. The job reads first, so it fails.

Steps: a QEMU has a LUKS disk over NBD. Kill the agent, and delete its record of QEMU's nodes, which release 0.4.0 does not write. Start the agent.
Run blockdev-add for the same export, and blockdev-mirror from the disk onto it.
Expected: the job fails, and erases nothing. --control keeps the record.
"""
import shutil
from pathlib import Path

from block_copies import run_block_copy
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main, run_shell

SECRET = "secret,id=key,data=passphrase"


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        path = Path(cluster.directory) / "disk.luks"
        run_shell(f"qemu-img create -q -f luks --object {SECRET} -o key-secret=key,iter-time=10 {path} 32M")
        run_shell(f"qemu-io --object {SECRET} --image-opts driver=luks,key-secret=key,file.filename={path} -c 'write -q 0 32M'")
        cluster.run_command("image", "import", "--raw", str(path), "vm1")
        socket_path = cluster.attach_image("host0", "vm1", "--nbd")
        machine = Machine(cluster, ["-object", SECRET, *format_nbd_disk(socket_path, image_format="luks,key-secret=key")])
        cluster.stop_node("host0")
        if not IS_CONTROL:
            shutil.rmtree(Path(cluster.nodes["host0"]["runtime_directory"]) / "nodes")
        cluster.start_node("host0")
        assert cluster.attach_image("host0", "vm1", "--nbd") == socket_path
        machine.execute_command("blockdev-add", {"driver": "luks", "node-name": "target", "key-secret": "key", "discard": "unmap", "file": {
            "driver": "nbd", "reconnect-delay": 600, "server": {"type": "unix", "path": socket_path}}})
        return run_block_copy(cluster, machine, path.read_bytes())


run_main(is_reproduced)
