#!/usr/bin/python3
"""WRITE_ZEROES without NO_HOLE frees nothing, and its range is still reported as data.

So a sparse disk that `qemu-img convert -n` or nbdcopy restores over a used image takes its full size, and later sparse copies read all of it.

Steps: fill an image of 128 MiB, and convert an empty raw file onto it.

Expected: within 15 s at most 8 MiB are allocated.
--control discards the image instead.
"""
from cluster import MIB, wait_until
from guests import IS_CONTROL, GuestCluster, run_main, run_shell


def run_scenario() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        cluster.run_command("image", "create", "vm", "--size", "128MiB")
        url, empty_path = cluster.format_url("host0", "vm"), f"{cluster.directory}/empty.raw"
        run_shell(f"qemu-io -f raw -c 'write -P 1 0 128M' '{url}' && truncate -s 128M {empty_path}")
        run_shell(f"qemu-io -f raw -c 'discard 0 128M' '{url}'" if IS_CONTROL else f"qemu-img convert -n -f raw -O raw {empty_path} '{url}'")

        def get_allocated_bytes() -> int:
            return cluster.query_json("image", "info", "vm")["allocated_bytes"]

        is_freed = wait_until(lambda: get_allocated_bytes() <= 8 * MIB, 15)
        print(f"allocated: {get_allocated_bytes() // MIB} MiB; map:", run_shell(f"nbdinfo --map '{url}'"))
        return not is_freed


run_main(run_scenario)
