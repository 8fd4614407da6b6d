#!/usr/bin/python3
"""The documented repair from a removed replica fails unless that slot is in its first unit, and leaves the unit with one copy.

Steps: healing has made spare0 the secondary. A block of the primary is corrupt. The operator removes the secondary, and healing adds a new one,
which cannot get that block. As "Corrupt blocks" in docs/healing.md says, the operator removes the new one, and adds the kept slot again.
Expected: 'unit add-replica' accepts that slot, and the block is repaired.
--control leaves out the first replacement, so the kept slot is unit0b.
"""
import os

from cluster import KIB, MIB, read_with_timeout, wait_until
from disaster import describe_read
from healing import HealingCluster
from load import run_main
from store_files import wait_for_destaging


def main(is_control: bool) -> bool:
    with HealingCluster(2) as cluster:
        cluster.make_primary("unit0a")
        if not is_control:
            cluster.run_command("disk", "fail", "unit0b")
            cluster.wait_for_replacement("unit0b")
        cluster.run_command("image", "create", "vm", "--size=4MiB")
        cluster.write_image("vm", saved_data := os.urandom(4 * MIB))
        wait_for_destaging(cluster.nodes["unit0a"], saved_data)
        assert cluster.flip_stored_bit("unit0a", saved_data[MIB:MIB + 4 * KIB])
        kept_name = cluster.list_replica_names()[1]
        cluster.run_command("unit", "remove-replica", kept_name)
        new_name = cluster.wait_for_replacement(kept_name)
        assert wait_until(lambda: f"slot {kept_name} may have the only intact copy" in cluster.run_command("status", check=False), 60)
        cluster.run_command("unit", "remove-replica", new_name)
        addition = cluster.run_with_input(b"", "unit", "add-replica", kept_name)
        if addition.returncode == 0:
            assert cluster.wait_for_replacement(new_name) == kept_name
        result, data = read_with_timeout(cluster.connect_export("host0", "vm"), 4 * MIB, 0, 60)
        print(addition.stderr.decode(), "replicas:", cluster.list_replica_names(), "read:", describe_read(result, data, saved_data))
        return data != saved_data


run_main(main)
