"""Fixture: a cluster of mirrored units with spare slots, and functions that follow its healing."""
import re
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from cluster import BINARY, ENVIRONMENT, wait_until
from disaster import destroy_node
from snapshot_cluster import SnapshotCluster


class HealingCluster(SnapshotCluster):
    def __init__(self, spare_count: int, *up_arguments: str, mounts: dict[str, str] | None = None) -> None:
        super().__init__("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2", "--healing-timeout=5s",
                         f"--spare-slots={spare_count}", *up_arguments, mounts=mounts)

    def list_replicas(self, unit_name: str = "unit0") -> list[dict[str, Any]]:
        """Return the primary, followed by the secondary."""
        unit = next(unit for unit in self.query_json("unit", "list") if unit["name"] == unit_name)
        return sorted(unit["replicas"], key=lambda replica: not replica["primary"])

    def list_replica_names(self, unit_name: str = "unit0") -> list[str]:
        return [replica["name"] for replica in self.list_replicas(unit_name)]

    def get_slot_state(self, slot_name: str) -> str:
        return next(slot["state"] for disk in self.query_json("disk", "list") for slot in disk["slots"] if slot["name"] == slot_name)

    def wait_for_replacement(self, old_name: str, unit_name: str = "unit0") -> str:
        """Return the name of the secondary, once the pair is in sync without old_name."""
        def is_replaced() -> bool:
            return [replica["name"] != old_name and replica["in_sync"] for replica in self.list_replicas(unit_name)] == [True, True]

        assert wait_until(is_replaced, 120), self.run_command("status", check=False)
        return self.list_replica_names(unit_name)[1]

    def restore_metadata(self, *flags: str) -> subprocess.CompletedProcess[str]:
        """Follow "Restoring the metadata" of docs/operations.md. The servers stay stopped if the restore is refused."""
        servers = [name for name in self.nodes if name.startswith("server")]
        for name in servers:
            if name in self.pidfds:
                destroy_node(self, name)
        result = subprocess.run([BINARY, "server", "restore", "--config", self.nodes[servers[0]]["config"], *flags], env=ENVIRONMENT, capture_output=True, text=True)
        print(" ".join(("server restore", *flags)) + ":", (result.stdout + result.stderr).strip())
        for name in servers if result.returncode == 0 else ():
            self.start_node(name)
        return result

    def restore_with_advised_flags(self, *flags: str) -> None:
        """Restore the metadata, add the flags that a refusal names, and wait until the cluster is healthy."""
        if (result := self.restore_metadata(*flags)).returncode:
            advised_flags = sorted(set(re.findall(r"--lost-replica \w+|--accept-data-loss", result.stderr)))
            assert self.restore_metadata(*flags, *" ".join(advised_flags).split()).returncode == 0
        assert self.wait_for_health(), self.run_command("status", check=False)

    def limit_resync_rate(self, name: str, rate_mib: int) -> None:
        """Restart the node name with that resync_rate."""
        path = Path(self.nodes[name]["config"])
        path.write_text(path.read_text().replace("resync_rate = '512MiB'", f"resync_rate = '{rate_mib}MiB'"))
        self.stop_node(name, signal.SIGTERM)
        self.start_node(name)
        assert wait_until(lambda: self.is_slot_up(name), 60)

    def is_slot_up(self, slot_name: str) -> bool:
        return any(disk["up"] for disk in self.query_json("disk", "list") if disk["slots"][0]["name"] == slot_name)

    def create_slow_pair(self, rate_mib: int) -> None:
        """Create the unit "pair", whose primary spare0 rebuilds at rate_mib, and whose secondary is spare1."""
        self.limit_resync_rate("spare0", rate_mib)
        time.sleep(3)  # The leader's status of spare0 may precede its restart.
        assert wait_until(lambda: all(self.is_slot_up(name) for name in self.nodes if name.startswith("spare")), 60)
        self.run_command("unit", "create", "pair")
        assert self.wait_for_health() and self.list_replica_names("pair") == ["spare0", "spare1"]

    def archive_flush_counters(self) -> None:
        """Return once the archive has the units' present flush counters, which otherwise takes up to 10 s."""
        time.sleep(3)
        self.run_command("image", "create", "marker", "--size=1MiB")
