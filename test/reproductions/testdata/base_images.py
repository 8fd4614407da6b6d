"""Fixture: versions of the read-only image "base", which differ in their first line."""
from pathlib import Path

from cluster import MIB, wait_until
from guests import GuestCluster, Machine


def import_base(cluster: GuestCluster, content: str) -> str:
    """Return the path that 'agent attach' prints."""
    path = Path(cluster.directory) / "base.raw"
    path.write_bytes(content.encode().ljust(MIB, b"\n"))
    cluster.run_command("image", "import", "--raw", str(path), "base")
    return cluster.attach_image("host0", "base", "--nbd", "--read-only")


def plug_disk(machine: Machine, socket_path: str, name: str) -> None:
    machine.execute_command("blockdev-add", {"driver": "nbd", "node-name": name, "read-only": True, "reconnect-delay": 600, "server": {"type": "unix", "path": socket_path}})
    machine.execute_command("device_add", {"driver": "virtio-blk-pci", "id": name, "drive": name})


def unplug_only_disk(machine: Machine, name: str) -> None:
    machine.execute_command("device_del", {"id": name})
    assert wait_until(lambda: not machine.execute_command("query-block"), 30)
    machine.execute_command("blockdev-del", {"node-name": name})


def read_first_line(machine: Machine, device: str = "/dev/vda") -> str:
    machine.wait_for_disk(device)
    return machine.run_script(f"dd if={device} bs=512 count=1 iflag=direct status=none | head -n 1", 45)


def restart_agent(cluster: GuestCluster) -> None:
    cluster.restart_node("host0")
    cluster.connect_export("host0", "base//readonly", 60).shutdown()
