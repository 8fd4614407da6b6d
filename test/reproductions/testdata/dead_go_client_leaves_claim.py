#!/usr/bin/python3
"""A Go client that dies with write layouts of ordinary files leaves claims, which count towards its host's limit.

Steps: a Go client saves a block in each of 8 ordinary files, and is killed. Its host is fenced, and another host reads the files.
Expected: the host has no layouts or claims within 15 s. --control closes the client.
"""
import re

from cluster import Cluster, wait_until
from go_client import dial_host, run_main
from unit_faults import call_fault_api


def get_layout_usage(cluster):
    metrics = call_fault_api(cluster.nodes["server0"]["metrics_url"], "/metrics").decode()
    return max(map(float, re.findall(r'(?m)^fencefs_cluster_host_usage_ratio\{.*host="host0".*"layouts".*\} (\S+)$', metrics)), default=0)


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        writer, names = dial_host(cluster, "host0"), [f"file{index}" for index in range(8)]
        for name in names:
            writer.require("create", name=name, shared=True, length=4096)
            writer.require("open", name, name)
            writer.require("write", name, data=b"x" * 4096)
            writer.require("sync", name)
        assert wait_until(lambda: get_layout_usage(cluster), 30)
        if is_control:
            writer.require("close_client")
        writer.kill()
        cluster.run_command("host", "fence", "host0")
        for name in names:
            assert cluster.connect_export("host1", name + "//readonly").pread(1, 0) == b"x"
        wait_until(lambda: not get_layout_usage(cluster), 15)
        print("the host's share of its limit of layouts:", usage := get_layout_usage(cluster))
        return usage > 0


run_main(main)
