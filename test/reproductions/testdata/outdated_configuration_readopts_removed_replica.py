#!/usr/bin/python3
"""The leader moves a replica back to its removed predecessor's address, and never returns to the real one. Regression of 29801dc.

1. Move unit0a to another machine: 'unit remove-replica', stop it, 'init' with a new address and directories, 'unit add-replica'.
   The servers get the new config.toml and keep running, as docs/operations.md permits.
2. The old machine boots, and its service starts.
3. While unit0b is down, the guest writes, and the new unit0a restarts, which takes 5 s. unit0b then returns.
Expected: the guest's I/O resumes, since both real replicas run on their own disks. --control leaves out step 2.
"""
import re
import shutil
import signal
import subprocess
import sys
import time
import traceback

import nbd
from cluster import BINARY, ENVIRONMENT, Cluster, write_with_timeout


def reproduce_fault(is_control):
    with Cluster("--units=1", "--unit-replicas=2", "--unit-size=1GiB", "--hosts=1") as cluster:
        cluster.run_command("image", "create", "vm", "--size=8MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
        cluster.run_command("unit", "remove-replica", "unit0a")
        cluster.stop_node("unit0a", signal.SIGTERM)
        node = cluster.nodes["unit0a"]
        old_config = shutil.copy(node["config"], node["config"] + ".old")
        old_port = re.search(r":(\d+)/", node["metrics_url"])[1]
        description = open(f"{cluster.directory}/deployed.toml").read().replace(f"first_port = {old_port}\n", "first_port = 7000\n")
        for key in ("data_directory", "runtime_directory"):
            description, match_count = re.subn(rf"({key} = .*unit0a.*)(['\"])", r"\1-new\2", description)
            assert match_count == 1
        with open(f"{cluster.directory}/cluster.toml", "w") as output:
            output.write(description)
        cluster.run_command("init", output.name, "--dir", cluster.directory)
        cluster.start_node("unit0a")
        cluster.run_command("unit", "add-replica", "unit0a")
        assert cluster.wait_for_health()
        print(cluster.run_command("unit", "list"))
        if not is_control:
            cluster.children.append(subprocess.Popen([BINARY, "unit", "--config", old_config], env=ENVIRONMENT, stderr=subprocess.DEVNULL))
        cluster.stop_node("unit0b", signal.SIGTERM)
        guest.pwrite(b"b" * 4096, 0, nbd.CMD_FLAG_FUA)
        cluster.stop_node("unit0a", signal.SIGTERM)
        time.sleep(5)
        cluster.start_node("unit0a")
        cluster.start_node("unit0b")
        result = write_with_timeout(guest, b"c" * 4096, 4096, 60, nbd.CMD_FLAG_FUA)
        print("write:", result, cluster.run_command("unit", "list"), cluster.run_command("recover"), sep="\n")
        return result != "ok" or guest.pread(4096, 0) != b"b" * 4096


try:
    sys.exit(int(reproduce_fault("--control" in sys.argv)))
except Exception:
    traceback.print_exc()
    sys.exit(2)
