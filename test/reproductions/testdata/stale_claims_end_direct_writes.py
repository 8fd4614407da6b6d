#!/usr/bin/python3
"""Claims that protect no unsynced write stay charged to claim_bitmaps, so their host permanently loses direct writes to ordinary files.

Steps: 8 times, a Go client on host0 saves other blocks all over one shared file of 1 TiB, and is killed. host1 reads the file, which fences it.
A new client on host0 then writes a new shared file of 16 MiB.
Expected: those writes are direct, since the host has no other layout and 8 of 32,768 claims. --control closes each client.
--agent: guests on host0 save blocks all over three shared images of 2 TiB. The agent is restarted with SIGTERM, and they overwrite the same blocks.
Expected: those writes are direct, as before the restart. With --control, the guests only reconnect.
"""
import re
import signal
import sys
import time

import nbd
from cluster import KIB, MIB, Cluster, wait_for_reply
from go_client import dial_host, encode_command, run_main
from unit_faults import call_fault_api

SPAN_SIZE = 128 * MIB
DATA = b"x" * 8 * KIB


def list_offsets(tebibyte_count):
    """Return offsets at which DATA overlaps two spans, which halves the number of writes."""
    return [index * SPAN_SIZE - 4 * KIB for index in range(1, 8192 * tebibyte_count, 2)]


def read_metric(cluster, node, pattern):
    metrics = call_fault_api(cluster.nodes[node]["metrics_url"], "/metrics").decode()
    return sum(map(float, re.findall(rf"(?m)^fencefs_.*{pattern}.* (\S+)$", metrics)))


def print_usage(cluster):
    print(time.strftime("%T"), "claim_bitmaps ratio:", read_metric(cluster, "server0", '"claim_bitmaps"'), flush=True)


def run_go_clients(cluster, is_control):
    cluster.run_command("image", "create", "large", "--size=1TiB", "--shared", "--extent-size=64KiB")
    cluster.run_command("image", "create", "small", "--size=16MiB", "--shared")
    for first_offset in reversed(range(0, 8 * len(DATA), len(DATA))):
        requests = [encode_command("write", offset=first_offset + index * SPAN_SIZE, data=DATA) for index in range(8192)]
        writer = dial_host(cluster, "host0")
        writer.require("open", "large", "large")
        for start in range(0, len(requests), 256):
            assert all(reply.error == "ok" for reply in writer.require("submit", "large", requests=requests[start:start + 256]).replies)
        writer.require("sync", "large")
        if is_control:
            writer.require("close_client")
        writer.kill()
        assert cluster.connect_export("host1", "large//readonly").pread(len(DATA), first_offset) == DATA
        print_usage(cluster)
    writer = dial_host(cluster, "host0")
    writer.require("open", "small", "small")
    start_time = time.monotonic()
    for offset in range(0, 16 * MIB, len(DATA)):
        writer.require("write", "small", offset=offset, data=DATA)
    writer.require("sync", "small")
    statistics = writer.require("statistics").value
    print(f"16 MiB took {time.monotonic() - start_time:.2f} s:", statistics)
    return statistics["MediatedWriteBytes"]


def write_images(cluster, names):
    """Return the open handles and the number of bytes that went through the server."""
    pattern = '(?:"write".*"mediated"|"mediated".*"write")'
    handles, start_time = [cluster.connect_export("host0", name) for name in names], time.monotonic()
    initial_size, offsets = read_metric(cluster, "host0", pattern), list_offsets(2)
    buffer = nbd.Buffer.from_bytearray(bytearray(DATA))
    for handle in handles:
        for start in range(0, len(offsets), 64):
            cookies = [handle.aio_pwrite(buffer, offset) for offset in offsets[start:start + 64]]
            assert all(wait_for_reply(handle, cookie, 60) == "ok" for cookie in cookies)
        handle.flush()
    mediated_size = read_metric(cluster, "host0", pattern) - initial_size
    print(f"{mediated_size / len(DATA):.0f} of {len(offsets) * len(names)} writes were mediated, in {time.monotonic() - start_time:.1f} s")
    print_usage(cluster)
    return handles, mediated_size


def run_guests(cluster, is_control):
    names = [f"image{index}" for index in range(3)]
    for name in names:
        cluster.run_command("image", "create", name, "--size=2TiB", "--shared", "--extent-size=64KiB")
    handles, mediated_size = write_images(cluster, names)
    assert mediated_size == 0
    if is_control:
        for handle in handles:
            handle.shutdown()
    else:
        cluster.stop_node("host0", signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        cluster.start_node("host0")
    return write_images(cluster, names)[1]


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=8GiB") as cluster:
        mediated_size = (run_guests if "--agent" in sys.argv else run_go_clients)(cluster, is_control)
        print(cluster.run_command("status", check=False))
        return mediated_size > 0


run_main(main)
