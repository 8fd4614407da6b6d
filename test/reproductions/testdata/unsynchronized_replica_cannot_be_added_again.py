#!/usr/bin/python3
"""A replica that was removed during its first synchronization on a new disk cannot be added again as it is.

Steps: a guest saves 64 MiB. The secondary restarts with an empty disk, and is removed while the primary copies 2 MiB/s to it. It is added again.
Expected: 'unit add-replica' succeeds. --control keeps the secondary's disk.
"""
from pathlib import Path

import nbd
from cluster import MIB, wait_until
from disaster import empty_directories
from go_client import run_main
from machines import Machines


class SlowMachines(Machines):
    def start_node(self, name, command_prefix=()):
        config = Path(self.nodes[name]["config"])
        if name.startswith("unit") and "resync_rate = '2MiB'" not in (text := config.read_text()):
            config.write_text("resync_rate = '2MiB'\n" + "".join(line for line in text.splitlines(True) if not line.startswith("resync_rate")))
        super().start_node(name, command_prefix)


def main(is_control):
    with SlowMachines(host_count=1) as cluster:
        cluster.run_command("image", "create", "vm", "--size=64MiB")
        guest = cluster.connect_export("host0", "vm")
        for offset in range(0, 64 * MIB, 16 * MIB):
            guest.pwrite(b"x" * 16 * MIB, offset, nbd.CMD_FLAG_FUA)
        cluster.stop_node("unit0b")
        if not is_control:
            empty_directories(cluster, "unit0b", "data_directory", "runtime_directory")
        role_count = cluster.read_log("unit0b", 0).count("assuming a role")
        cluster.start_node("unit0b")
        assert wait_until(lambda: cluster.read_log("unit0b", 0).count("assuming a role") > role_count, 30)
        cluster.run_command("unit", "remove-replica", "unit0b")
        output = cluster.run_command("unit", "add-replica", "unit0b", check=False)
        print(output)
        return "holds the data of a cluster" in output


run_main(main)
