#!/usr/bin/python3
"""After an agent crash, a block copy of an idle disk onto itself erases the image if QEMU has its own network namespace, as in a container.

Steps: QEMU runs under 'unshare --net', with an idle raw disk over NBD. Restart the agent with SIGKILL.
Run blockdev-add for the same export, and blockdev-mirror from the disk onto it.
Expected: the job fails, and erases nothing. --control runs QEMU in the agent's network namespace.
"""
import os
import shutil
from pathlib import Path

from block_copies import add_target_node, import_random_image, run_block_copy
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main

EMULATOR = "qemu-system-x86_64"


def install_emulator_wrapper(directory: Path) -> None:
    directory.mkdir()
    (directory / EMULATOR).write_text(f'#!/bin/sh\nexec unshare --net {shutil.which(EMULATOR)} "$@"\n')
    (directory / EMULATOR).chmod(0o755)
    os.environ["PATH"] = f"{directory}:{os.environ['PATH']}"


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        data = import_random_image(cluster)
        socket_path = cluster.attach_image("host0", "vm1", "--nbd")
        if not IS_CONTROL:
            install_emulator_wrapper(Path(cluster.directory) / "wrapper")
        machine = Machine(cluster, format_nbd_disk(socket_path))
        cluster.restart_node("host0")
        assert cluster.attach_image("host0", "vm1", "--nbd") == socket_path
        add_target_node(machine, socket_path)
        return run_block_copy(cluster, machine, data)


run_main(is_reproduced)
