#!/usr/bin/python3
"""'image export' without --overwrite replaces a file that appears between its last check and its rename.

Steps: strace delays the command's rename or link by 5 s. Meanwhile another program creates the destination.
Expected: that file is kept. --control creates it before the export.
"""
import subprocess
from pathlib import Path

from cluster import BINARY, ENVIRONMENT, Cluster, wait_until
from go_client import run_main

CONTENT = b"another program's file"


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        destination, trace = Path(cluster.directory, "vm.raw"), Path(cluster.directory, "trace")
        trace.touch()
        if is_control:
            destination.write_bytes(CONTENT)
        export = subprocess.Popen(["strace", "-f", "-qq", "-o", trace, "-e", "trace=/^(rename|link)", "-e", "inject=/^(rename|link):delay_enter=5s",
                                   BINARY, "image", "export", "vm", destination], env=dict(ENVIRONMENT, FENCEFS_CONFIG=cluster.admin_config))
        cluster.children.append(export)
        if not is_control:
            assert wait_until(lambda: f'"{destination}"' in trace.read_text(), 30)
            with destination.open("xb") as file:
                file.write(CONTENT)
        print("the export's exit status:", export.wait(30))
        return destination.read_bytes() != CONTENT


run_main(main)
