#!/usr/bin/python3
"""Discards that wait for a stopped unit stall the first writes of their host's guests on healthy units.

Steps: host0 has --image-count=N (260) images on unit0, and one on unit1. unit0 is killed. Each of those guests discards 8 ranges of 128 MiB.
Expected: a first write to the image on unit1 completes within 20 s. --backup takes a backup first. --control sends no discard.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
from cluster import MIB, Cluster, write_with_timeout
from go_client import run_main

IMAGE_COUNT = next((int(argument.split("=")[1]) for argument in sys.argv if argument.startswith("--image-count=")), 260)
RANGE_SIZE = 128 * MIB
OFFSETS = range(0, 8 * RANGE_SIZE, RANGE_SIZE)


def start_guest(cluster, name, unit):
    cluster.run_command("image", "create", name, "--size=2GiB")
    cluster.run_command("image", "relocate", name, f"--to={unit}")
    guest = cluster.connect_export("host0", name)
    for offset in OFFSETS:
        guest.pwrite(b"a" * 4096, offset)
    guest.flush()
    return guest


def reproduce_fault(is_control):
    with Cluster("--units=2", "--hosts=1", "--unit-size=16GiB") as cluster, ThreadPoolExecutor(4) as executor:
        healthy_guest = start_guest(cluster, "healthy", "unit1")
        guests = list(executor.map(lambda index: start_guest(cluster, f"vm{index}", "unit0"), range(IMAGE_COUNT)))
        if "--backup" in sys.argv:
            cluster.run_command("backup", f"{cluster.directory}/metadata.backup")
        time.sleep(2)
        cluster.stop_node("unit0")
        time.sleep(3)
        for guest in [] if is_control else guests:
            for offset in OFFSETS:
                guest.aio_trim(RANGE_SIZE, offset)
        time.sleep(3)
        result = write_with_timeout(healthy_guest, b"b" * 4096, 12 * RANGE_SIZE, 20, nbd.CMD_FLAG_FUA)
        print("the first write on unit1:", result)
        assert result in ("ok", "timeout")
        return result == "timeout"


run_main(reproduce_fault)
