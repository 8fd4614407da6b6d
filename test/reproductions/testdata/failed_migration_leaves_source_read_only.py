#!/usr/bin/python3
"""A migration that fails after its destination has written leaves the source unable to write.

Steps: a destination writes, as QEMU does for a qcow2 bitmap before it runs the guest, and ends. The source then writes for 10 s.
Expected: a write succeeds without a command. With --control, the destination does not write.
"""
import nbd
from cluster import Cluster, wait_until, write_with_timeout
from go_client import run_main


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        source = cluster.connect_export("host0", "vm//guest")
        source.pwrite(b"1" * 4096, 0, nbd.CMD_FLAG_FUA)
        destination = cluster.connect_export("host1", "vm//incoming")
        if not is_control:
            destination.pwrite(b"1" * 4096, 0, nbd.CMD_FLAG_FUA)
        destination.shutdown()

        def write_block(): return write_with_timeout(source, b"2" * 4096, 0, 30, nbd.CMD_FLAG_FUA)
        wait_until(lambda: write_block() != "EPERM", 10)
        result = write_block()
        print("the source's write:", result)
        assert result in ("ok", "EPERM")
        return result == "EPERM"


run_main(main)
