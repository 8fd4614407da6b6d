#!/usr/bin/python3
"""An export that is killed leaves its temporary file.

Steps: an image is exported while its unit is paused, and the command gets SIGKILL.
Expected: the output directory is empty. --control sends SIGTERM.
"""
import os
import signal
import subprocess

import nbd
from cluster import BINARY, ENVIRONMENT, Cluster, wait_until
from go_client import run_main


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=64MiB")
        guest, output_directory = cluster.connect_export("host0", "vm"), f"{cluster.directory}/output"
        guest.pwrite(b"x" * 4096, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        os.mkdir(output_directory)
        cluster.signal_node("unit0", signal.SIGSTOP)
        export = subprocess.Popen([BINARY, "image", "export", "vm", f"{output_directory}/vm.raw"], env=dict(ENVIRONMENT, FENCEFS_CONFIG=cluster.admin_config))
        assert wait_until(lambda: os.listdir(output_directory), 20)
        export.send_signal(signal.SIGTERM if is_control else signal.SIGKILL)
        cluster.signal_node("unit0", signal.SIGCONT)
        export.wait()
        return any(name.endswith(".tmp") for name in os.listdir(output_directory))


run_main(main)
