#!/usr/bin/python3
"""An evicted secondary that gets no stream stays on probation without end, and healing never replaces it.

Steps: the disk of a secondary hangs until it is evicted, and then recovers. From that time on, its mirror link is cut, while it still answers the leader.
The healing timeout is above the minute after which the leader forgets a disk's latency, as the default is.
Expected: after the timeout without progress, the free slot replaces it.
--control cuts the link of a secondary whose disk has not hung.
"""
import time

from cluster import wait_until
from healing import HealingCluster
from load import Guest, run_main
from unit_faults import call_fault_api

HEALING_TIMEOUT_SECONDS = 80


def set_disk_latency(cluster: HealingCluster, name: str, seconds: int) -> None:
    call_fault_api(cluster.nodes[name]["metrics_url"], "/faults/unit", {"disk_latency_ns": seconds * 10**9})


def main(is_control: bool) -> bool:
    with HealingCluster(1, "--fault-injection", f"--healing-timeout={HEALING_TIMEOUT_SECONDS}s") as cluster:
        cluster.make_primary("unit0a")
        cluster.run_command("image", "create", "vm", "--size=16MiB")
        guest = Guest(cluster, "host0", "vm", lambda: [0], interval_seconds=0.1)
        if not is_control:
            set_disk_latency(cluster, "unit0b", 3600)
            assert wait_until(lambda: cluster.list_replicas()[1].get("on_probation"), 60)
        cluster.set_gate("unit0b", "mirror", True)
        set_disk_latency(cluster, "unit0b", 0)
        start_time = time.monotonic()
        while cluster.list_replica_names()[1] == "unit0b" and time.monotonic() - start_time < 2 * HEALING_TIMEOUT_SECONDS:
            time.sleep(2)
        guest.stop_guest()
        print(f"after {time.monotonic() - start_time:.0f} s:", cluster.run_command("status", check=False))
        return cluster.list_replica_names()[1] == "unit0b"


run_main(main)
