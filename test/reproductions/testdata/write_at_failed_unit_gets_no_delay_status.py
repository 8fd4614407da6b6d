#!/usr/bin/python3
"""A WRITE whose unit fails after the leader has sent the data gets no reply until that unit returns.

Steps: a host sends an NFS WRITE, and the unit is killed while it writes the data.
Expected: a reply within 15 s, such as NFS4ERR_DELAY. --control sends the WRITE once the leader has lost its session to the unit.
"""
import threading
import time

import nfs
from cluster import Cluster
from guests import IS_CONTROL, run_main
from unit_faults import set_writes_held


def is_reproduced():
    with Cluster("--units=1", "--unit-size=256MiB", "--fault-injection") as cluster:
        writer = nfs.connect_host(cluster, "host0", is_native=False)
        file_id, stateid = writer.open_file(b"file")
        writer.run_on_file(file_id, nfs.encode_write(stateid, 0, b"a" * 4096))
        set_writes_held(cluster, True)
        threading.Timer(1, cluster.stop_node, ["unit0"]).start()
        time.sleep(3 if IS_CONTROL else 0)
        writer.connection.socket.settimeout(20)
        try:
            print("status", writer.run_on_file(file_id, nfs.encode_write(stateid, 0, b"b" * 4096))[0])
        except TimeoutError:
            print("no reply after 20 s")
            return True
        return False


run_main(is_reproduced)
