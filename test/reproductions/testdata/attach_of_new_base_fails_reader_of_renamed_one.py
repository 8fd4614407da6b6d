#!/usr/bin/python3
"""After a base image has been renamed and its successor attached, an agent crash fails the disks of the guests that still read the renamed one.

Steps: a guest reads the image "base" through its read-only NBD socket. 'image rename --force', which revokes no reader, moves that image away,
and another is imported under its name. 'agent attach' prepares that one for the next guest. The agent is killed, and starts again. The first guest reads.
Expected: it reads its own image, as in release 0.4.0. --control omits the second 'agent attach'.
"""
import signal
from pathlib import Path

from cluster import MIB
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main

READ_SCRIPT = "dd if=/dev/vda bs=512 count=1 iflag=direct status=none | head -n 1"
READ_TIMEOUT_SECONDS = 45


def import_base(cluster: GuestCluster, content: str) -> None:
    path = Path(cluster.directory) / "base.raw"
    path.write_bytes(content.encode().ljust(MIB, b"\n"))
    cluster.run_command("image", "import", "--raw", str(path), "base")


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        import_base(cluster, "first image")
        arguments = format_nbd_disk(cluster.attach_image("host0", "base", "--nbd", "--read-only"))
        arguments[1] += ",read-only=on"
        machine = Machine(cluster, arguments)
        cluster.run_command("image", "rename", "base", "previous-base", "--force")
        import_base(cluster, "second image")
        if not IS_CONTROL:
            cluster.attach_image("host0", "base", "--nbd", "--read-only")
        assert machine.run_script(READ_SCRIPT) == "first image"

        cluster.restart_node("host0", signal.SIGKILL)
        assert cluster.connect_export("host0", "base//readonly", 60)
        try:
            content = machine.run_script(READ_SCRIPT, READ_TIMEOUT_SECONDS)
        except TimeoutError:
            content = f"no answer in {READ_TIMEOUT_SECONDS} s; agent: {cluster.read_log('host0', 1)}"
        print("the guest reads:", content)
        return content != "first image"


run_main(is_reproduced)
