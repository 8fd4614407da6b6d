#!/usr/bin/python3
"""The guests of a unit whose only replica returns with an empty disk wait, and get no error.

Steps: a guest saves a block. The unit restarts with empty directories. The guest reads the block.
Expected: the read ends within 30 s. --control keeps the directories.
"""
import nbd
from cluster import Cluster, read_with_timeout
from disaster import empty_directories
from go_client import run_main


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=64MiB")
        guest, block = cluster.connect_export("host0", "vm"), b"x" * 4096
        guest.pwrite(block, 0, nbd.CMD_FLAG_FUA)
        cluster.stop_node("unit0")
        if not is_control:
            empty_directories(cluster, "unit0", "data_directory", "runtime_directory")
        cluster.start_node("unit0")
        result, data = read_with_timeout(guest, 4096, 0, 30)
        print("read:", result)
        assert result != "ok" or data == block
        return result == "timeout"


run_main(main)
