#!/usr/bin/python3
"""The leader never follows a unit's only disk to a new address if the old machine has started once without that disk.

1. A guest saves a block on an unmirrored unit. The unit's machine reboots without its disk, so its service starts on an empty directory.
2. The operator moves the intact disk to another machine as docs/operations.md says: 'init' with the new address, start the unit, restart each server.
Expected: the saved block is read. --control leaves out the start on the empty directory.
"""
import os
import re
import signal
import time

import nbd
from cluster import Cluster, read_with_timeout
from disaster import SERVERS, describe_read, empty_directories, list_servers_by_role
from go_client import run_main


def main(is_control):
    with Cluster("--units=1", "--unit-size=1GiB", "--hosts=2") as cluster:
        cluster.run_command("image", "create", "vm", "--size=8MiB")
        guest, block, node = cluster.connect_export("host0", "vm"), os.urandom(4096), cluster.nodes["unit0"]
        guest.pwrite(block, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        time.sleep(2)
        cluster.stop_node("unit0")
        empty_directories(cluster, "unit0", "runtime_directory")
        os.rename(node["data_directory"], node["data_directory"] + "-new")
        if not is_control:
            cluster.start_node("unit0")
            time.sleep(5)
            cluster.stop_node("unit0", signal.SIGTERM)
        old_port = re.search(r":(\d+)/", node["metrics_url"])[1]
        description = open(f"{cluster.directory}/deployed.toml").read().replace(f"first_port = {old_port}\n", "first_port = 7000\n")
        for key in ("data_directory", "runtime_directory"):
            description, match_count = re.subn(rf"({key} = .*unit0.*)(['\"])", r"\1-new\2", description)
            assert match_count == 1
        with open(f"{cluster.directory}/cluster.toml", "w") as output:
            output.write(description)
        cluster.run_command("init", output.name, "--dir", cluster.directory)
        cluster.start_node("unit0")
        for name in SERVERS:
            cluster.stop_node(name, signal.SIGTERM)
            cluster.start_node(name)
            time.sleep(1)
        if not cluster.wait_for_health(30):
            for command in ("recheck unit0", "remove-replica unit0", "remove-replica --force unit0", "add-replica unit0", "add unit0"):
                print(f"unit {command}:", cluster.run_command("unit", *command.split(), check=False).strip())
            print("acknowledge:", cluster.run_command("acknowledge", "unit0", check=False), "healthy:", cluster.wait_for_health(5))
            print(cluster.run_command("recover", check=False), cluster.read_log(list_servers_by_role(cluster)[0], 12))
        reader = cluster.connect_export("host1", "vm", 10)
        result, data = read_with_timeout(reader, 4096, 0) if reader else ("timeout", None)
        print("read:", describe_read(result, data, block))
        return data != block


run_main(main)
