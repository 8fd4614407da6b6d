#!/usr/bin/python3
"""'recover' advises the older of two retired copies, and the restore drops the saved writes of the newer one without naming it.

Steps: the machine of a secondary fails, and healing replaces it. The guest saves new data on both replicas. The operator fails the
disk of the new secondary, and the primary's disk is lost during that rebuild. The first machine returns. The operator runs the
restore that 'recover' prints, and adds the flags that it names.
Expected: the guest reads the data that the newer retired copy has.
--control uses the newer copy instead of the advised one.
"""
import os
import re

from cluster import MIB, read_with_timeout, wait_until
from disaster import describe_read, destroy_node
from healing import HealingCluster
from load import run_main


def main(is_control: bool) -> bool:
    with HealingCluster(5) as cluster:
        cluster.create_slow_pair(rate_mib=2)
        cluster.run_command("image", "create", "vm", "--size=128MiB")
        cluster.run_command("image", "relocate", "vm", "--to", "pair")
        old_data, saved_data = os.urandom(4 * MIB), os.urandom(96 * MIB)
        cluster.write_image("vm", old_data)
        cluster.stop_node("spare1")
        newer_name = cluster.wait_for_replacement("spare1", "pair")
        cluster.write_image("vm", saved_data)
        cluster.run_command("disk", "fail", newer_name)
        assert wait_until(lambda: cluster.get_slot_state(newer_name) == "retired", 60)
        cluster.write_image("vm", os.urandom(MIB), 100 * MIB)
        cluster.archive_flush_counters()
        destroy_node(cluster, "spare0")
        cluster.start_listening_unit("spare1")
        assert wait_until(lambda: "--old-replica" in cluster.run_command("recover", check=False), 60)
        print(advice := cluster.run_command("recover", check=False))
        cluster.restore_with_advised_flags("--old-replica", newer_name if is_control else re.findall(r"--old-replica (\w+)", advice)[0])
        result, data = read_with_timeout(cluster.connect_export("host0", "vm"), 8 * MIB, 0, 60)
        print("read:", "the data from before the first failure" if data == old_data + bytes(4 * MIB) else describe_read(result, data, saved_data[:8 * MIB]))
        return data != saved_data[:8 * MIB]


run_main(main)
