#!/usr/bin/python3
"""A QEMU in another network namespace than its agent can format the image of its own raw disk, as 'virsh blockcopy' does with its target.

Steps: that QEMU has a raw NBD disk. It adds a second node of the image, and runs 'blockdev-create' with the format LUKS on it.
Expected: the job fails, and the image is unchanged. --control runs QEMU in the agent's namespace.
"""
import json
import subprocess
from pathlib import Path
from typing import Any

from block_copies import import_random_image
from cluster import MIB, wait_until
from guests import IS_CONTROL, GuestCluster, format_nbd_disk, run_main


def execute_command(qemu: subprocess.Popen, command: str, arguments: dict | None = None) -> Any:
    print(json.dumps({"execute": command, "arguments": arguments or {}}), file=qemu.stdin, flush=True)
    for reply in map(json.loads, qemu.stdout):
        assert "error" not in reply, reply
        if "return" in reply:
            return reply["return"]
    raise EOFError("QEMU has exited")


def is_reproduced() -> bool:
    with GuestCluster("--servers=1", "--units=1", "--unit-size=1GiB", "--hosts=1") as cluster:
        data, socket_path = import_random_image(cluster), cluster.attach_image("host0", "vm1", "--nbd")
        qemu = subprocess.Popen([*([] if IS_CONTROL else ["unshare", "--net"]), "qemu-system-x86_64", "-accel", "tcg", "-S", "-nodefaults", "-display", "none",
                                 "-qmp", "stdio", "-object", "secret,id=key,data=test", *format_nbd_disk(socket_path)],
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cluster.children.append(qemu)
        execute_command(qemu, "qmp_capabilities")
        execute_command(qemu, "blockdev-add", {"driver": "nbd", "node-name": "target", "server": {"type": "unix", "path": socket_path}})
        options = {"driver": "luks", "key-secret": "key", "iter-time": 10, "file": "target", "size": 16 * MIB}
        execute_command(qemu, "blockdev-create", {"job-id": "create", "options": options})
        assert wait_until(lambda: execute_command(qemu, "query-jobs")[0]["status"] == "concluded", 60)
        error = execute_command(qemu, "query-jobs")[0].get("error")
        qemu.terminate()
        qemu.wait()
        path = Path(cluster.directory) / "exported.raw"
        cluster.run_command("image", "export", "vm1", str(path), "--allow-writes")
        is_intact = path.read_bytes() == data
        print(f"the job's error: {error}; the image is intact: {is_intact}")
        return not is_intact


run_main(is_reproduced)
