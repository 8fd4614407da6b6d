#!/usr/bin/python3
"""When a machine with a follower and a unit falls silent, the grants of about 200 images keep all slots of their host's session.

Steps: a follower and unit0 stop answering. At that moment, 4 guests of host0 with images on unit0 start 64 first writes each, and 220 more start one.
Once unit0 is out of service, another guest of host0 makes a first write to an image that is only on unit1.
Expected: that write completes within 15 s. With --control, only the first 4 guests write.
"""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
from cluster import MIB, Cluster, write_with_timeout
from disaster import list_servers_by_role
from go_client import run_main
from silent_machine_stalls_files_of_other_units import start_guest


def main(is_control):
    with Cluster("--units=3", "--hosts=1", "--unit-size=64GiB") as cluster, ThreadPoolExecutor(16) as executor:
        healthy_guest = start_guest(cluster, "healthy", "unit1")
        blocked_guests = list(executor.map(lambda index: start_guest(cluster, f"blocked{index}", "unit0"), range(4 if is_control else 224)))
        time.sleep(2)
        for name in ("unit0", list_servers_by_role(cluster)[1]):
            cluster.signal_node(name, signal.SIGSTOP)
        buffer = nbd.Buffer.from_bytearray(bytearray(b"b" * 512))
        for guest_index, guest in enumerate(blocked_guests):
            for index in range(64 if guest_index < 4 else 1):
                guest.aio_pwrite(buffer, (index + 1) * 8 * MIB)
        time.sleep(13)
        result = write_with_timeout(healthy_guest, b"c" * 4096, 64 * MIB, 15, nbd.CMD_FLAG_FUA)
        print("the first write on unit1:", result)
        assert result in ("ok", "timeout")
        return result == "timeout"


run_main(main)
