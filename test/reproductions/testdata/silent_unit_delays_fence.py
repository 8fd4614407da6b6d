#!/usr/bin/python3
"""A silent unit delays the takeover of an image that has no data on it.

Steps: a guest of host0 has an image on unit1. host0 and unit0 pause. A guest of host1 opens the image, and writes.
Expected: that takes less than 7 s, since recall_timeout is 2 s. With --control, unit0 keeps running.
"""
import signal
import time

import nbd
from cluster import Cluster
from go_client import run_main
from silent_machine_stalls_files_of_other_units import start_guest


def main(is_control):
    with Cluster("--servers=1", "--units=2", "--hosts=2", "--unit-size=1GiB") as cluster:
        guests = [start_guest(cluster, "other", "unit0"), start_guest(cluster, "vm", "unit1")]
        for name in ["host0"] if is_control else ["host0", "unit0"]:
            cluster.signal_node(name, signal.SIGSTOP)
        start_time = time.monotonic()
        guests.append(cluster.connect_export("host1", "vm//guest", 40))
        guests[-1].pwrite(b"b" * 4096, 0, nbd.CMD_FLAG_FUA)
        duration = time.monotonic() - start_time
        print(f"the takeover took {duration:.1f} s")
        return duration > 7


run_main(main)
