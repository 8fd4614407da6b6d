#!/usr/bin/python3
"""A WRITE whose unit fails after the leader has sent the data gets no reply until that unit returns.

Steps: the unit is paused, and a host sends an NFS WRITE.
Expected: a reply within 15 s, such as NFS4ERR_DELAY. --control sends the WRITE once the leader has lost its session to the unit.
"""
import signal
import time

import nfs
from cluster import Cluster
from guests import IS_CONTROL, run_main


def is_reproduced():
    with Cluster("--units=1", "--unit-size=256MiB") as cluster:
        writer = nfs.connect_host(cluster, "host0", is_native=False)
        file_id, stateid = writer.open_file(b"file")
        writer.run_on_file(file_id, nfs.encode_write(stateid, 0, b"a" * 4096))
        cluster.signal_node("unit0", signal.SIGSTOP)
        time.sleep(12 if IS_CONTROL else 0)
        writer.connection.socket.settimeout(20)
        try:
            print("status", writer.run_on_file(file_id, nfs.encode_write(stateid, 0, b"b" * 4096))[0])
        except TimeoutError:
            print("no reply after 20 s")
            return True
        return False


run_main(is_reproduced)
