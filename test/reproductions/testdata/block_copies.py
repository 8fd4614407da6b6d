"""Fixture: a block copy of a guest's NBD disk "disk0" onto its own image "vm1"."""
import os
from pathlib import Path

from cluster import MIB, wait_until
from guests import GuestCluster, Machine

DATA_SIZE = 32 * MIB
READ_SCRIPT = "dd if=/dev/vda of=/dev/null count=1 iflag=direct"


def import_random_image(cluster: GuestCluster) -> bytes:
    data, path = os.urandom(DATA_SIZE), Path(cluster.directory) / "disk.raw"
    path.write_bytes(data)
    cluster.run_command("image", "import", "--raw", str(path), "vm1")
    return data


def add_target_node(machine: Machine, socket_path: str) -> None:
    machine.execute_command("blockdev-add", {"driver": "raw", "node-name": "target", "discard": "unmap", "file": {
        "driver": "nbd", "reconnect-delay": 600, "server": {"type": "unix", "path": socket_path}}})


def start_block_copy(machine: Machine) -> None:
    machine.execute_command("blockdev-mirror", {"job-id": "copy", "device": "disk0", "target": "target", "sync": "full", "auto-dismiss": False})


def run_block_copy(cluster: GuestCluster, machine: Machine, data: bytes) -> bool:
    start_block_copy(machine)
    return finish_block_copy(cluster, machine, data)


def finish_block_copy(cluster: GuestCluster, machine: Machine, data: bytes) -> bool:
    """End machine after the job, and return whether the image differs from data."""
    assert wait_until(lambda: machine.execute_command("query-jobs")[0]["status"] in ("ready", "concluded"), 60)
    job = machine.execute_command("query-jobs")[0]
    print(f"job: {job['status']}, error: {job.get('error')}")
    machine.process.terminate()
    machine.process.wait()
    path = Path(cluster.directory) / "exported.raw"
    cluster.run_command("image", "export", "vm1", str(path), "--allow-writes")
    exported = path.read_bytes()
    print(f"the image is intact: {exported == data}; all zeros: {not any(exported)}")
    return exported != data
