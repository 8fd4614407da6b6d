#!/usr/bin/python3
"""On a full unit, the deletion of two snapshots fences the live host of their image, and stalls that guest's reads for 10 s.

Steps: an image gets three snapshots, with a new extent between them. Its guest overwrites its oldest data until the unit is full, so that one
write is rejected and retained. The operator deletes the two newest snapshots, one after the other, while the guest reads.
Expected: no host is fenced. --control stops the overwrites before the unit is full.
"""
import time

import nbd
from cluster import MIB, read_with_timeout
from go_client import run_main
from snapshot_cluster import SnapshotCluster, write_until_full

OLD_SIZE, OBSERVATION_SECONDS = 160 * MIB, 3


def measure_slowest_read(guest: nbd.NBD) -> float:
    deadline, max_seconds = time.monotonic() + OBSERVATION_SECONDS, 0.0
    while (start_time := time.monotonic()) < deadline:
        assert read_with_timeout(guest, 4096, 0, 60)[0] == "ok"
        max_seconds = max(max_seconds, time.monotonic() - start_time)
    return max_seconds


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1GiB")
        guest = cluster.connect_export("host0", "vm")
        assert write_until_full(guest, range(0, OLD_SIZE, MIB)) is None
        cluster.run_command("snapshot", "create", "vm@monday")
        for name, offset in (("tuesday", 512 * MIB), ("wednesday", 768 * MIB)):
            assert write_until_full(guest, [offset]) is None
            cluster.run_command("snapshot", "create", f"vm@{name}")
        assert (write_until_full(guest, range(0, 16 * MIB if is_control else OLD_SIZE, MIB)) is None) == is_control
        for name in ("wednesday", "tuesday"):
            cluster.run_command("snapshot", "delete", f"vm@{name}")
            print(f"slowest read after the deletion of {name}: {measure_slowest_read(guest):.1f} s")
        fences = [line for line in cluster.read_log("server0", 1000).splitlines() if "msg=fence" in line]
        print("fences:", *fences, sep="\n")
        return bool(fences)


run_main(main)
