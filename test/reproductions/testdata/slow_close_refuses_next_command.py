#!/usr/bin/python3
"""An image counts as in use after its tool has exited, while the agent's close frees unused ranges.

The close waits up to 3 s for that, and a command only 1 s for the close.

Steps: `qemu-img convert -n` writes a raw file with 1,000 holes onto an allocated image, and exits. Rename the image at once.
Expected: the rename succeeds, in each of 3 attempts. --control waits 5 s before it.
"""
import os
import time

import nbd
from cluster import MIB
from guests import IS_CONTROL, GuestCluster, run_main, run_shell

HOLE_COUNT, STRIDE, ATTEMPT_COUNT = 1000, 8 * MIB, 3
IMAGE_SIZE = HOLE_COUNT * STRIDE


def is_rename_refused(cluster: GuestCluster, name: str, source_path: str) -> bool:
    cluster.run_command("image", "create", name, f"--size={IMAGE_SIZE}")
    handle = cluster.connect_export("host0", name)
    for offset in range(0, IMAGE_SIZE, 8 * STRIDE):
        handle.zero(8 * STRIDE, offset, nbd.CMD_FLAG_NO_HOLE)
    handle.shutdown()
    run_shell(f"qemu-img convert -n -f raw -O raw {source_path} '{cluster.format_url('host0', name)}'")
    if IS_CONTROL:
        time.sleep(5)
    output = cluster.run_command("image", "rename", name, f"renamed-{name}", check=False)
    print("rename:", output.strip() or "ok")
    assert not output or "is in use" in output
    return bool(output)


def run_scenario() -> bool:
    with GuestCluster("--servers=3", "--hosts=1", "--units=1", "--unit-replicas=2") as cluster:
        source_path = f"{cluster.directory}/source.raw"
        with open(source_path, "wb") as source:
            source.truncate(IMAGE_SIZE)
            for offset in range(0, IMAGE_SIZE, STRIDE):
                os.pwrite(source.fileno(), os.urandom(4096), offset)
        return any(is_rename_refused(cluster, f"vm{index}", source_path) for index in range(ATTEMPT_COUNT))


run_main(run_scenario)
