#!/usr/bin/python3
"""NBD reads of 32 MiB that wait for a paused unit use up the agent's memory, and another guest's large read waits too.

Steps: unit0 pauses. 20 guests with images on it start a read of 32 MiB each. A guest with an image on unit1 reads 32 MiB.
Expected: that read completes within 15 s. With --control, only 12 guests wait.
"""
import signal
import time

import nbd
from cluster import MIB, Cluster, read_with_timeout
from go_client import run_main
from silent_machine_stalls_files_of_other_units import start_guest


def main(is_control):
    with Cluster("--servers=1", "--units=2", "--hosts=1", "--unit-size=1GiB") as cluster:
        healthy_guest = start_guest(cluster, "healthy", "unit1")
        blocked_guests = [start_guest(cluster, f"blocked{index}", "unit0") for index in range(12 if is_control else 20)]
        cluster.signal_node("unit0", signal.SIGSTOP)
        buffer = nbd.Buffer(32 * MIB)
        for guest in blocked_guests:
            guest.aio_pread(buffer, 0)
        time.sleep(5)
        assert read_with_timeout(healthy_guest, 4096, 0, 20)[0] == "ok"
        result = read_with_timeout(healthy_guest, 32 * MIB, 0, 15)[0]
        print("the large read on unit1:", result)
        assert result in ("ok", "timeout")
        return result == "timeout"


run_main(main)
