#!/usr/bin/python3
"""A read-only NBD disk that is unplugged after an agent crash keeps its image in use until its QEMU exits.

Steps: a guest has an idle read-only disk. Restart the agent with SIGKILL. Unplug the disk, and delete its node, which has not reconnected.
Expected: 'image delete' succeeds. --control does not restart the agent.
"""
from base_images import import_base, plug_disk, read_first_line, restart_agent, unplug_only_disk
from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, Machine, run_main


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        socket_path, machine = import_base(cluster, "first image"), Machine(cluster, [])
        plug_disk(machine, socket_path, "first")
        assert (content := read_first_line(machine)) == "first image", content
        if not IS_CONTROL:
            restart_agent(cluster)
        unplug_only_disk(machine, "first")
        if wait_until(lambda: "in use" not in cluster.run_command("image", "delete", "base", check=False), 20):
            return False
        print(cluster.run_command("image", "delete", "base", check=False).strip())
        return True


run_main(is_reproduced)
