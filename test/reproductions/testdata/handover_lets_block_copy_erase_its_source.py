#!/usr/bin/python3
"""An orderly agent restart keeps both connections of a block copy onto its own image, but can give the guard to the source's. The copy erases the image.

Steps: a QEMU has 24 shared images as NBD disks, each with 1 MiB of data. For each, run blockdev-add for the same image on another socket. Restart the agent with SIGTERM.
Run blockdev-mirror from each disk onto its second node. The agent resumes the connections in a random order, which is why there are 24.
Expected: every job fails with "Operation not permitted", and erases nothing. --control does not restart the agent.
"""
import os
import signal
from pathlib import Path

from cluster import MIB, wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main

DISK_COUNT, DATA_SIZE = 24, MIB


class StoppedMachine(Machine):
    def wait_for_boot(self, timeout_seconds: int = 0) -> None:
        pass


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        data, path, socket_paths = os.urandom(DATA_SIZE), Path(cluster.directory) / "disk.raw", []
        path.write_bytes(data)
        for index in range(DISK_COUNT):
            cluster.run_command("image", "create", f"vm{index}", "--size", str(DATA_SIZE), "--shared")
            cluster.run_command("image", "import", "--raw", str(path), f"vm{index}", "--overwrite")
            socket_paths.append(cluster.attach_image("host0", f"vm{index}", "--nbd"))
        machine = StoppedMachine(cluster, ["-S", *(word for index, socket_path in enumerate(socket_paths) for word in format_nbd_disk(socket_path, index))])
        for index in range(DISK_COUNT):
            machine.execute_command("blockdev-add", {"driver": "raw", "node-name": f"target{index}", "discard": "unmap", "file": {
                "driver": "nbd", "export": f"vm{index}", "server": {"type": "unix", "path": cluster.nodes["host0"]["nbd_socket"]}}})
        if not IS_CONTROL:
            cluster.restart_node("host0", signal.SIGTERM)
            cluster.attach_image("host0", "vm0", "--nbd")  # It returns once the agent is ready.
        for index in range(DISK_COUNT):
            machine.execute_command("blockdev-mirror", {"job-id": f"copy{index}", "device": f"disk{index}", "target": f"target{index}", "sync": "full", "auto-dismiss": False})
        assert wait_until(lambda: all(job["status"] in ("ready", "concluded") for job in machine.execute_command("query-jobs")), 60)
        print("jobs:", {job.get("error", job["status"]) for job in machine.execute_command("query-jobs")})
        machine.process.terminate()
        machine.process.wait()
        erased_count = 0
        for index in range(DISK_COUNT):
            cluster.run_command("image", "export", f"vm{index}", str(path), "--overwrite", "--allow-writes")
            erased_count += path.read_bytes() != data
        print(f"{erased_count} of {DISK_COUNT} images have lost their data")
        return erased_count > 0


run_main(is_reproduced)
