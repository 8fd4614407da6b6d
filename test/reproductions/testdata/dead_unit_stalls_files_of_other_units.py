#!/usr/bin/python3
"""Requests that wait for a dead unit stall their host's requests for images on a healthy unit.

unit0 is killed and goes out of service. 8 guests of host0 with images on unit0 then have 64 first writes outstanding each.
host0 uses images that are only on unit1: it reads one whose guest runs on host1, and makes a first write to another.
Expected: each of those requests completes within 3 s, and nobody is fenced.
--reads replaces the 8 guests by one backup on host0, which has 192 reads of 256 KiB outstanding when unit0 dies.
--migration opens a destination on host1 during the first write on unit1; the healthy host0 is then fenced.
With --control, only 16 requests per image wait for unit0.
"""
import sys
import time

import nbd
from cluster import KIB, MIB, Cluster, read_with_timeout, write_with_timeout
from go_client import run_main


def start_guest(cluster, name, unit, host):
    cluster.run_command("image", "create", name, "--size", "1GiB")
    cluster.run_command("image", "relocate", name, "--to", unit)
    guest = cluster.connect_export(host, name + "//guest")
    guest.pwrite(b"a" * MIB, 0)
    guest.flush()
    return guest


def measure_request(description, send_request):
    start_time = time.monotonic()
    result = send_request()
    duration = time.monotonic() - start_time
    print(f"{description}: {result} after {duration:.2f} s", flush=True)
    return duration


def main(is_control):
    with Cluster("--units", "2", "--unit-size", "8GiB") as cluster:
        local_guest, remote_guest = start_guest(cluster, "local", "unit1", "host0"), start_guest(cluster, "remote", "unit1", "host1")
        reader = cluster.connect_export("host0", "remote//readonly")
        if "--reads" in sys.argv:
            blocked_guests = [start_guest(cluster, "blocked", "unit0", "host1")]
            blocked_reader = cluster.connect_export("host0", "blocked//readonly")
            blocked_reader.pread(4096, 0)
            cluster.stop_node("unit0")
            for index in range(16 if is_control else 192):
                blocked_reader.aio_pread(nbd.Buffer(256 * KIB), index % 4 * 256 * KIB)
            time.sleep(12)
        else:
            blocked_guests = [start_guest(cluster, f"blocked{index}", "unit0", "host0") for index in range(8)]
            cluster.stop_node("unit0")
            time.sleep(12)
            for guest in blocked_guests:
                for index in range(16 if is_control else 64):
                    guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"b" * 512)), (index + 1) * 8 * MIB)
        time.sleep(1)

        if "--migration" in sys.argv:
            write_with_timeout(local_guest, b"c" * 4096, 64 * MIB, 0.2)
            durations = [measure_request("destination's open on unit1", lambda: bool(cluster.connect_export("host1", "local//incoming", 60)))]
        else:
            durations = [measure_request("read on unit1", lambda: read_with_timeout(reader, 256 * KIB, 0, 60)[0]),
                         measure_request("first write on unit1", lambda: write_with_timeout(local_guest, b"c" * 4096, 64 * MIB, 60))]
        remote_guest.flush()
        time.sleep(1)
        fences = [line for line in cluster.read_log("host0", 1000).splitlines() if "rejoining with a new key" in line]
        print("fences:", fences)
        return max(durations) > 3 or bool(fences)


run_main(main)
