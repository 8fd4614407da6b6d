#!/usr/bin/python3
"""Scattered discards below 1 MiB return no space, even if they cover the whole image.

Steps: a guest saves 8 MiB, discards it in requests of 512 KiB of which no two in a row are adjacent, flushes and closes the image.
Expected: the image has no allocated bytes. --control discards it in one request.
"""
from cluster import KIB, MIB, Cluster, wait_until
from go_client import run_main

IMAGE_SIZE = 8 * MIB


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={IMAGE_SIZE}")
        guest, length = cluster.connect_export("host0", "vm"), IMAGE_SIZE if is_control else 512 * KIB
        guest.pwrite(b"x" * IMAGE_SIZE, 0)
        guest.flush()
        for offset in (*range(0, IMAGE_SIZE, 2 * length), *range(length, IMAGE_SIZE, 2 * length)):
            guest.trim(length, offset)
        guest.flush()
        guest.shutdown()
        return not wait_until(lambda: cluster.query_json("image", "info", "vm")["allocated_bytes"] == 0, 15)


run_main(main)
