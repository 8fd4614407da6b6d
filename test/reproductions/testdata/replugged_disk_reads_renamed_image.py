#!/usr/bin/python3
"""A new read-only NBD disk reads the previous image of its name, if that image's disk was unplugged while it was disconnected.

Steps: a guest has a read-only disk of "base". That image is renamed, and another is imported under its name and attached. Restart the agent
with SIGKILL. Unplug the disk, which has not reconnected, and plug in a new one at the same socket.
Expected: the new disk reads the new image, or is refused. --control does not restart the agent.
"""
from base_images import import_base, plug_disk, read_first_line, restart_agent, unplug_only_disk
from guests import IS_CONTROL, GuestCluster, Machine, run_main


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        socket_path, machine = import_base(cluster, "first image"), Machine(cluster, [])
        plug_disk(machine, socket_path, "first")
        assert (content := read_first_line(machine)) == "first image", content
        cluster.run_command("image", "rename", "base", "previous-base", "--force")
        import_base(cluster, "second image")
        if not IS_CONTROL:
            restart_agent(cluster)
        unplug_only_disk(machine, "first")
        try:
            plug_disk(machine, socket_path, "second")
        except RuntimeError as error:
            print("the new disk is refused:", error)
            return False
        content = read_first_line(machine)
        print("the new disk reads:", content)
        return content != "second image"


run_main(is_reproduced)
