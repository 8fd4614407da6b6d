#!/usr/bin/python3
"""An NBD guest loses its read-only disk for good if its agent restarts while that image has another name.

1. A system QEMU with the documented -blockdev options reads an image.
2. The image is renamed with --force, and the guest still reads it. The agent restarts. The image gets its name back.

Expected: the guest's next read waits at most, and succeeds. --control renames the image back before the restart.
"""
import signal
import subprocess
import time

from cluster import wait_until
from guests import GUEST_UUID, IS_CONTROL, GuestCluster, run_main


def is_reproduced():
    with GuestCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "disk", "--size=64MiB")
        path, log_path = cluster.attach_image("host0", "disk", "--nbd", "--read-only"), f"{cluster.directory}/qemu.log"
        qemu = subprocess.Popen(["stdbuf", "-oL", "qemu-system-x86_64", "-machine", "none", "-nodefaults", "-display", "none", "-uuid", GUEST_UUID, "-qmp", "stdio", "-blockdev",
                                 f"driver=nbd,node-name=disk0,export=disk,read-only=on,server.type=unix,server.path={path},reconnect-delay=600"],
                                stdin=subprocess.PIPE, bufsize=0, stdout=open(log_path, "w"))
        cluster.children.append(qemu)
        qemu.stdin.write(b'{"execute": "qmp_capabilities"}')

        def list_results(): return [line.strip() for line in open(log_path) if line.startswith("read ")]

        def read_block():
            result_count = len(list_results())
            qemu.stdin.write(b'{"execute": "human-monitor-command", "arguments": {"command-line": "qemu-io disk0 \\"read 0 4096\\""}}')
            return list_results()[-1] if wait_until(lambda: len(list_results()) > result_count, 40) else "timeout"

        assert "4096/4096" in read_block()
        cluster.run_command("image", "rename", "disk", "other", "--force")
        assert "4096/4096" in read_block()
        if IS_CONTROL:
            cluster.run_command("image", "rename", "other", "disk", "--force")
        cluster.stop_node("host0", signal.SIGTERM)
        cluster.start_node("host0")
        time.sleep(1)
        qemu.stdin.write(b'{"execute": "human-monitor-command", "arguments": {"command-line": "qemu-io disk0 \\"read 0 4096\\""}}')
        time.sleep(3)
        if not IS_CONTROL:
            cluster.run_command("image", "rename", "other", "disk", "--force")
        wait_until(lambda: len(list_results()) == 3, 40)
        time.sleep(5)
        result = read_block()
        print(list_results(), cluster.read_log("host0"))
        return "4096/4096" not in result


run_main(is_reproduced)
