#!/usr/bin/python3
"""A first write on a healthy unit waits without a limit if the pool's last free blocks are on a unit that has fallen silent.

Steps: the pool is full. unit0 pauses, and its image is deleted at once. An image that is only on unit1 writes to a new extent.
Expected: a reply within 25 s. --control deletes nothing.
"""
import signal
import time

import nbd
from cluster import MIB, Cluster, write_with_timeout
from go_client import run_main
from pending_write_turns_enospc_into_hang import fill_pool


def main(is_control):
    with Cluster("--servers=1", "--units=2", "--hosts=2", "--unit-size=128MiB") as cluster:
        guests = {}
        for image, unit, host in (("victim", "unit0", "host0"), ("probe", "unit1", "host1"), ("filler", "unit1", "host0")):
            cluster.run_command("image", "create", image, "--size=1GiB")
            cluster.run_command("image", "relocate", image, "--to", unit)
            guests[image] = cluster.connect_export(host, image)
            guests[image].pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
        guests["victim"].pwrite(b"a" * 8 * MIB, 0, nbd.CMD_FLAG_FUA)
        guests["victim"].shutdown()
        fill_pool(guests["filler"])
        assert write_with_timeout(guests["probe"], b"b" * MIB, 512 * MIB) == "ENOSPC"
        cluster.signal_node("unit0", signal.SIGSTOP)
        if not is_control:
            cluster.run_command("image", "delete", "--force", "victim")
        time.sleep(2)  # A write that precedes the reclaim gets ENOSPC.
        result = write_with_timeout(guests["probe"], b"b" * MIB, 512 * MIB, 25)
        print("the write to a new extent:", result)
        assert result in ("ENOSPC", "timeout")
        return result == "timeout"


run_main(main)
