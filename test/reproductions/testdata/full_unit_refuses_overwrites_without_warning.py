#!/usr/bin/python3
"""An overwrite after a snapshot gets ENOSPC while the pool is 38% full, and 'status' has no warning before or after.

Steps: two images have their home on the first of four units of 512 MiB. One has 100 MiB and a snapshot. The other grows by 600 MiB, and
spills only once that unit is 94% full. The first guest then overwrites its data.
Expected: the overwrites succeed, or 'status' has warned of that unit beforehand. --control gives the growing image another home.
"""
from cluster import MIB
from go_client import run_main
from snapshot_cluster import SnapshotCluster, write_until_full

IMAGE_SIZE, GROWTH_SIZE = 100 * MIB, 600 * MIB


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=4", "--hosts=1", "--unit-size=512MiB") as cluster:
        for name, unit in (("vm", "unit0"), ("growing", "unit1" if is_control else "unit0")):
            cluster.run_command("image", "create", name, "--size=1GiB")
            cluster.run_command("image", "relocate", name, f"--to={unit}")
        cluster.write_image("vm", b"a" * IMAGE_SIZE)
        cluster.run_command("snapshot", "create", "vm@nightly")
        cluster.write_image("growing", b"b" * GROWTH_SIZE)
        warnings = cluster.query_json("status").get("warnings") or []
        failed_offset = write_until_full(cluster.connect_export("host0", "vm"), range(0, IMAGE_SIZE, MIB))
        print(f"earlier warnings: {warnings}; first overwrite with ENOSPC: {failed_offset}", cluster.run_command("status", check=False), sep="\n")
        return failed_offset is not None and not any("unit0" in warning for warning in warnings)


run_main(main)
