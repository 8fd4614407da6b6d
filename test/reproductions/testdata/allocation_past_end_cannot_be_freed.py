#!/usr/bin/python3
"""Space that Allocate has reserved past the end of an ordinary file is returned by neither Discard nor Truncate. There is no fault.

An empty file reserves 128 MiB. Discard of that range and Truncate to 0 both succeed.
Expected: no space stays allocated. With --control, the file has a size of 128 MiB.
"""
from cluster import MIB, Cluster, wait_until
from go_client import dial_host, run_main


def main(is_control):
    with Cluster("--units", "1", "--unit-size", "1GiB") as cluster:
        def get_allocated_bytes():
            return cluster.query_json("unit", "list")[0]["allocated_bytes"]

        host = dial_host(cluster, "host0")
        host.require("create", name="file", shared=True, length=128 * MIB if is_control else 0)
        host.require("open", "file", "file")
        for operation in ("allocate", "discard"):
            host.require(operation, "file", length=128 * MIB)
        host.require("truncate", "file", length=0)
        host.require("close", "file")
        is_freed = wait_until(lambda: get_allocated_bytes() == 0, 15)
        print("allocated bytes:", get_allocated_bytes())
        return not is_freed


run_main(main)
