#!/usr/bin/python3
"""'unit drain' waits for a corrupt block without a message.

Steps: a guest saves 8 MiB. One bit of it is flipped on the stopped unit, which is then drained. The guest discards the bytes that the command names.
Expected: the command names the image and that block, and ends after the discard. The other data is intact. --control flips no bit.
"""
import os
import signal
import subprocess

import nbd
from cluster import BINARY, ENVIRONMENT, MIB, Cluster, wait_until
from go_client import run_main

OFFSET, BLOCK_SIZE = 5 * MIB, 4096
EXPECTED_MESSAGE = f'image "vm": bytes {OFFSET} to {OFFSET + BLOCK_SIZE} of the file are unreadable; overwrite or discard them'


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=2", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=64MiB")
        cluster.run_command("image", "relocate", "vm", "--to=unit0")
        guest, data = cluster.connect_export("host0", "vm"), bytearray(os.urandom(8 * MIB))
        guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        cluster.stop_node("unit0", signal.SIGTERM)
        assert is_control or cluster.flip_stored_bit("unit0", bytes(data[OFFSET:OFFSET + BLOCK_SIZE]))
        cluster.start_node("unit0")
        assert cluster.wait_for_health()
        with open(f"{cluster.directory}/drain.log", "a+") as log:
            drain = subprocess.Popen([BINARY, "unit", "drain", "unit0"], env=dict(ENVIRONMENT, FENCEFS_CONFIG=cluster.admin_config), stderr=log)
            try:
                if not is_control and not wait_until(lambda: log.seek(0) == 0 and EXPECTED_MESSAGE in log.read(), 60):
                    return True
                guest = cluster.connect_export("host0", "vm")
                guest.trim(BLOCK_SIZE, OFFSET, nbd.CMD_FLAG_FUA)
                data[OFFSET:OFFSET + BLOCK_SIZE] = bytes(BLOCK_SIZE)
                return drain.wait(120) != 0 or guest.pread(len(data), 0) != data
            finally:
                drain.kill()


run_main(main)
