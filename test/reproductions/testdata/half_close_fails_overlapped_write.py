#!/usr/bin/python3
"""A write of a half-closed NBD connection gets EIO if the limits hold it back while another connection writes its range.

Steps: one process has two connections. The first sends two 32 MiB reads, a write of block 0 and NBD_CMD_DISC, and half-closes.
The second writes block 0. The first then reads its replies.
Expected: no request fails. With --control, the second writes block 1.
"""
import errno

import nbd
from cluster import Cluster
from go_client import run_main
from half_close_fails_unrelated_writes import open_connection, queue_writes, read_errors


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=512MiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=128MiB")
        second, first = cluster.connect_export("host0", "vm//guest"), open_connection(cluster)
        second.pwrite(b"0" * 8192, 0, nbd.CMD_FLAG_FUA)
        requests = queue_writes(first, [b"A" * 4096])
        second.pwrite(b"B" * 4096, 4096 * is_control, nbd.CMD_FLAG_FUA)
        errors = read_errors(first, requests)
        print("errors of the write and the flush:", errors)
        assert errors[0] in (0, errno.EIO)
        return errors[0] == errno.EIO


run_main(main)
