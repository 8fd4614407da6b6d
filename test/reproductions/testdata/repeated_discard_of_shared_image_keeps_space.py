#!/usr/bin/python3
"""After a restart of its agent, a shared image's discard frees nothing if it equals one of the guest's last requests.

Steps: discard 128 MiB of a shared image, and write 64 MiB there. Restart the agent with SIGTERM. Discard the 128 MiB again.
Expected: the space returns to the pool. --control does not restart the agent.
"""
import signal

from cluster import MIB, Cluster, wait_until
from load import run_main


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        def get_allocated_bytes() -> int:
            return cluster.query_json("status")["units"][0]["allocated_bytes"]

        cluster.run_command("image", "create", "disk", "--size=128MiB", "--shared")
        handle = cluster.connect_export("host0", "disk")
        handle.trim(128 * MIB, 0)
        for offset in range(0, 64 * MIB, 8 * MIB):
            handle.pwrite(b"a" * 8 * MIB, offset)
        if not is_control:
            cluster.stop_node("host0", signal.SIGTERM)
            cluster.start_node("host0")
            handle = cluster.connect_export("host0", "disk")
        handle.trim(128 * MIB, 0)
        handle.flush()
        assert handle.pread(MIB, 0) == bytes(MIB)
        is_freed = wait_until(lambda: get_allocated_bytes() == 0, 20)
        print(f"{get_allocated_bytes() // MIB} MiB are allocated")
        return not is_freed


run_main(main)
