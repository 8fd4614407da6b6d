#!/usr/bin/python3
"""A snapshot that is taken while 'image delete --force' revokes a guest makes the deletion fail, after the guest has lost its disk.

Steps: a client writes to an image, and its agent is paused. A snapshot starts, and waits for that agent. 'image delete --force' follows 0.5 s later.
Expected: the image is deleted, or the deletion is refused and the client can still write. --control omits the snapshot.
"""
import signal
import subprocess
import time

import nbd
from cluster import BINARY, ENVIRONMENT, MIB, Cluster, write_with_timeout
from load import run_main


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm1", "--size=16MiB")
        guest = cluster.connect_export("host0", "vm1//guest")
        guest.pwrite(b"A" * MIB, 0, nbd.CMD_FLAG_FUA)
        cluster.signal_node("host0", signal.SIGSTOP)
        if not is_control:
            cluster.children.append(subprocess.Popen([BINARY, "snapshot", "create", "vm1@today"], env=dict(ENVIRONMENT, FENCEFS_CONFIG=cluster.admin_config)))
            time.sleep(0.5)
        output = cluster.run_command("image", "delete", "vm1", "--force", check=False).strip()
        cluster.signal_node("host0", signal.SIGCONT)
        result = write_with_timeout(guest, b"B" * MIB, 0, 60, nbd.CMD_FLAG_FUA)
        print(f"image delete: {output or 'accepted'}; the client's next write: {result}")
        return output.startswith("fencefs: ") and result != "ok"


run_main(main)
