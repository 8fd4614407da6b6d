#!/usr/bin/python3
"""With no fault, a write fails once about 200 Files of one Go client have written the same ordinary file.

Expected: 256 Files each write one block without an error. With --control there are 128.
"""
from cluster import Cluster
from go_client import dial_host, run_main


def main(is_control):
    with Cluster("--units", "1", "--unit-size", "1GiB") as cluster:
        host = dial_host(cluster, "host0")
        host.require("create", name="file", shared=True)
        for index in range(128 if is_control else 256):
            host.require("open", f"file{index}", "file")
            reply = host.call("write", f"file{index}", offset=index * 4096, data=b"a" * 4096)
            if reply.error != "ok":
                print(f"write of File {index + 1}: {reply}")
                return True
        return False


run_main(main)
