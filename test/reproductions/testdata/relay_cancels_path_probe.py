#!/usr/bin/python3
"""If only the path between a host and the leader drops jumbo frames, the host never connects to the leader again.

operations.md#a-damaged-network-path. Steps: a guest allocates; packets above 1500 bytes are dropped between host0 and the leader;
the agent restarts. Expected: the dial uses smaller segments or a relay, the guest resumes within 15 s, and no replica counts as down.
--units affects the paths between the leader and both replicas instead, and restarts the primary. --control drops every packet on the same paths.
"""
import sys
import time

from machines import Guest, Machines
from go_client import run_main


def main(is_control):
    with Machines() as cluster:
        guest = Guest(cluster, "host0", "vm", is_allocating=True)
        time.sleep(3)
        leader, primary, affects_units = cluster.find_leader(), cluster.find_primary(), "--units" in sys.argv
        cluster.drop_packets(leader, ["unit0a", "unit0b"] if affects_units else ["host0"], "" if is_control else "meta length > 1500")
        cluster.restart_node(primary if affects_units else "host0")
        time.sleep(30)
        stall_seconds, is_healthy = guest.measure_stall(), cluster.wait_for_health(0)
        print(guest.describe(), "|", cluster.summarize_status())
        for name in cluster.nodes:
            log = cluster.read_log(name, 10000)
            print(f"{name}: {log.count('relaying for')} relay records, {log.count('drops large packets')} probe records")
        print(cluster.read_log(leader if affects_units else "host0", 4))
        cluster.heal_network()
        print("wrong blocks after the repair:", guest.count_wrong_blocks("host1"))
        return stall_seconds > 15 or not is_healthy


run_main(main)
