#!/usr/bin/python3
"""A leader whose link carries only small packets is never replaced, and no host can connect to it.

Steps: a guest allocates. The leader's link drops packets above 400 bytes, which heartbeats stay below. The agent restarts.
Expected: the path counts as cut, the other two servers elect a leader, and the guest resumes within 60 s. --control drops every packet of that link.
"""
import time

from machines import Guest, Machines
from cluster import wait_until
from go_client import run_main


def main(is_control):
    with Machines() as cluster:
        guest = Guest(cluster, "host0", "vm", is_allocating=True)
        time.sleep(3)
        leader = cluster.find_leader()
        cluster.drop_packets(leader, None, "" if is_control else "meta length > 400")
        time.sleep(2)
        cluster.restart_node("host0")
        time.sleep(3)
        has_resumed = wait_until(guest.is_progressing, 60)
        print(guest.describe(), "|", cluster.summarize_status(), cluster.read_log(leader, 3), sep="\n")
        cluster.heal_network()
        print("resumed after the repair:", wait_until(guest.is_progressing, 20))
        return not has_resumed


run_main(main)
