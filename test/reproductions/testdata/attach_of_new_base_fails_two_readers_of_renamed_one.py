#!/usr/bin/python3
"""After a base image has been renamed and its successor attached, an agent crash hangs a guest that has two nodes of the renamed one.

Steps: a guest has two read-only disks of "base", as two overlays of one backing image have. That image is renamed,
and another is imported under its name and attached. Restart the agent with SIGKILL. The guest reads both disks.
Expected: both read their own image. --control gives the guest one disk.
"""
from base_images import import_base, plug_disk, read_first_line, restart_agent
from guests import IS_CONTROL, GuestCluster, Machine, run_main

DISK_NAMES = ("vda",) if IS_CONTROL else ("vda", "vdb")


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        socket_path, machine = import_base(cluster, "first image"), Machine(cluster, [])
        for name in DISK_NAMES:
            plug_disk(machine, socket_path, name)
            assert (content := read_first_line(machine, f"/dev/{name}")) == "first image", content
        cluster.run_command("image", "rename", "base", "previous-base", "--force")
        import_base(cluster, "second image")
        restart_agent(cluster)
        try:
            contents = {read_first_line(machine, f"/dev/{name}") for name in DISK_NAMES}
        except TimeoutError:
            contents = {f"no answer; agent: {cluster.read_log('host0', 1)}"}
        print("the guest reads:", contents)
        return contents != {"first image"}


run_main(is_reproduced)
