#!/usr/bin/python3
"""A deleted file with a mediated write to a silent unit makes writes on another unit of a full pool hang instead of getting ENOSPC.

1. The pool is full. "probe" is only on unit1. unit0 pauses, and an NFS WRITE to "victim", which has no layout, waits for it.
2. 'image delete --force victim' succeeds. "probe" writes to a new extent.
Expected: ENOSPC, as before the deletion. --without-write sends no NFS WRITE, so the only free blocks are on unit0. --control deletes nothing.
"""
import signal
import sys
import time

import nbd
import nfs
from cluster import MIB, Cluster, write_with_timeout
from go_client import run_main


def fill_pool(handle):
    for offset in range(0, 512 * MIB, MIB // 4):
        if write_with_timeout(handle, b"a" * (MIB // 4), offset, flags=nbd.CMD_FLAG_FUA) != "ok":
            return


def main(is_control):
    with Cluster("--units=2", "--hosts=2", "--unit-size=128MiB") as cluster:
        for image, unit in (("victim", "unit0"), ("probe", "unit1"), ("filler", "unit1")):
            cluster.run_command("image", "create", image, "--size=1GiB", *["--shared"] * (image == "victim"))
            cluster.run_command("image", "relocate", image, "--to", unit)
        session = nfs.connect_host(cluster, "host0", is_native=False)
        file_id, stateid = session.open_file(b"victim", create=False)
        write_operation = nfs.encode_write(stateid, 0, b"v" * 4096)
        assert session.run_on_file(file_id, write_operation)[0] == 0
        probe, filler = cluster.connect_export("host1", "probe"), cluster.connect_export("host0", "filler")
        probe.pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
        fill_pool(filler)
        assert write_with_timeout(probe, b"b" * MIB, 512 * MIB) == "ENOSPC"
        cluster.signal_node("unit0", signal.SIGSTOP)
        if "--without-write" not in sys.argv:
            session.connection.send_compound([session.encode_sequence(), nfs.encode_putfh(file_id), write_operation])
        time.sleep(13)  # unit0 is out of service after lease_time.
        if not is_control:
            cluster.run_command("image", "delete", "--force", "victim")
        time.sleep(1)  # A write that precedes the reclaim gets ENOSPC in any case.
        result = write_with_timeout(probe, b"b" * MIB, 512 * MIB, 70)
        print("the write to a new extent:", result, cluster.run_command("status", check=False), sep="\n")
        return result == "timeout"


if __name__ == "__main__":
    run_main(main)
