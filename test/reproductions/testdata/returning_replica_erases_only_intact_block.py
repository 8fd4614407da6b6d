#!/usr/bin/python3
"""Healing erases the slot with the only intact copy of a block, after it has resynchronized an earlier replica that lacks the block.

Steps: a block of the primary is corrupt. The secondary's machine fails, and the only free slot replaces it, without that block. The machine
returns, and healing keeps its copy. Then the second machine is paused, and the first fails again. Each time the other's slot replaces it.
Expected: healing keeps the first secondary's copy, and the steps of "Corrupt blocks" in docs/healing.md repair the block.
--control leaves out the two later outages.
"""
import os
import signal

from cluster import KIB, MIB, read_with_timeout, wait_until
from disaster import describe_read
from healing import HealingCluster
from load import run_main
from store_files import wait_for_destaging


def main(is_control: bool) -> bool:
    with HealingCluster(1) as cluster:
        cluster.make_primary("unit0a")
        cluster.run_command("image", "create", "vm", "--size=4MiB")
        cluster.write_image("vm", saved_data := os.urandom(4 * MIB))
        wait_for_destaging(cluster.nodes["unit0a"], saved_data)
        assert cluster.flip_stored_bit("unit0a", saved_data[MIB:MIB + 4 * KIB])
        cluster.stop_node("unit0b")
        cluster.wait_for_replacement("unit0b")
        cluster.start_listening_unit("unit0b")
        assert wait_until(lambda: "only intact copy" in cluster.run_command("status", check=False), 60)
        if not is_control:
            cluster.signal_node("spare0", signal.SIGSTOP)
            assert cluster.wait_for_replacement("spare0") == "unit0b"
            cluster.stop_node("unit0b")
            assert wait_until(lambda: not cluster.list_replicas()[1]["in_sync"], 60)
            cluster.signal_node("spare0", signal.SIGCONT)
            assert cluster.wait_for_replacement("unit0b") == "spare0"
            cluster.start_listening_unit("unit0b")
        print("unit0b is erased:", wait_until(lambda: cluster.get_slot_state("unit0b") == "free", 10))
        cluster.run_command("disk", "fail", "spare0")
        assert cluster.wait_for_replacement("spare0") == "unit0b"
        result, data = read_with_timeout(cluster.connect_export("host0", "vm"), 4 * MIB, 0, 60)
        print("read:", describe_read(result, data, saved_data))
        return data != saved_data


run_main(main)
