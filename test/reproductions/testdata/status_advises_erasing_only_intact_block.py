#!/usr/bin/python3
"""'status' advises erasing a removed replica that has the only intact copy of a block.

Steps: a block of the primary is corrupt. The operator removes the secondary, and healing adds a new one, which cannot get that block.
The operator runs each 'disk erase' that 'status' advises.
Expected: 'status' says that the slot may have the only intact copy, as it does for a replaced one.
--control uses 'disk fail' and 'disk restore' instead of 'unit remove-replica'.
"""
import os
import re

from cluster import KIB, MIB, read_with_timeout, wait_until
from healing import HealingCluster
from load import run_main
from store_files import list_data_paths, read_stored_blocks, wait_for_destaging


def main(is_control: bool) -> bool:
    with HealingCluster(1) as cluster:
        cluster.make_primary("unit0a")
        cluster.run_command("image", "create", "vm", "--size=4MiB")
        cluster.write_image("vm", saved_data := os.urandom(4 * MIB))
        wait_for_destaging(cluster.nodes["unit0a"], saved_data)
        assert cluster.flip_stored_bit("unit0a", block := saved_data[MIB:MIB + 4 * KIB])
        cluster.run_command(*(("disk", "fail") if is_control else ("unit", "remove-replica")), "unit0b")
        cluster.wait_for_replacement("unit0b")
        cluster.run_command("disk", "restore", "unit0b")
        assert wait_until(lambda: "Warning:          slot unit0b" in cluster.run_command("status"), 60)
        print(status := cluster.run_command("status"))
        for name in re.findall(r"run 'fencefs disk erase (\w+)'", status):
            cluster.run_command("disk", "erase", name)
        print("read:", read_with_timeout(cluster.connect_export("host0", "vm"), 4 * MIB, 0, 60)[0])
        return not any(block in read_stored_blocks(path).values() for node in cluster.nodes.values() if node["role"] == "unit"
                       for path in list_data_paths(node) if path.exists())


run_main(main)
