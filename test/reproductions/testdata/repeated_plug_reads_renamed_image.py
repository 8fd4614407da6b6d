#!/usr/bin/python3
"""A new read-only NBD disk that is refused at the socket of a renamed image reads that image if it tries again.

Steps: a guest has a read-only disk of "base". That image is renamed, and another is imported under its name and attached. Restart the agent
with SIGKILL. Unplug the disk, which has not reconnected, and plug in a new one at the same socket. Repeat that once if it is refused.
Expected: the new disk reads the new image, or is refused. --control uses the path that the second 'agent attach' has printed.
"""
from base_images import import_base, plug_disk, read_first_line, restart_agent, unplug_only_disk
from guests import IS_CONTROL, GuestCluster, Machine, run_main

ATTEMPT_COUNT = 2


def is_reproduced() -> bool:
    with GuestCluster("--servers=1", "--units=1", "--unit-size=1GiB", "--hosts=1") as cluster:
        former_path, machine = import_base(cluster, "first image"), Machine(cluster, [])
        plug_disk(machine, former_path, "first")
        assert (content := read_first_line(machine)) == "first image", content
        cluster.run_command("image", "rename", "base", "previous-base", "--force")
        current_path = import_base(cluster, "second image")
        restart_agent(cluster)
        unplug_only_disk(machine, "first")
        for _ in range(ATTEMPT_COUNT):
            try:
                plug_disk(machine, current_path if IS_CONTROL else former_path, "second")
            except RuntimeError as error:
                print("the new disk is refused:", error)
                continue
            content = read_first_line(machine)
            print("the new disk reads:", content)
            return content != "second image"
        return False


run_main(is_reproduced)
