#!/usr/bin/python3
"""A WRITE that a leader's crash interrupts takes effect twice, before and after another host's write.

Steps: host0 sends a WRITE of "A". The leader dies after the data has left for the unit, and before the result is logged. At the next leader
host1 reads "A", and writes "B". host0 retransmits its request, and host1 reads again.
Expected: "B", since the WRITE had taken effect before it. --control does not retransmit.
"""
import signal
import sys
import time
import traceback

import nfs
from cluster import Cluster
from unit_faults import hold_next_write, set_writes_held

IS_CONTROL = "--control" in sys.argv
NFS4ERR_DELAY = 10008


def run_operation(session, file_id, operation):
    for _ in range(100):
        status, reader = session.run_on_file(file_id, operation)
        if status != NFS4ERR_DELAY:
            break
        time.sleep(0.1)
    if status:
        raise RuntimeError(f"NFS status {status}")
    return reader


def read_file(session, file_id, stateid):
    reader = run_operation(session, file_id, nfs.encode_read(stateid, 0, 65536))
    reader.read_word()
    return reader.read_opaque()


def main():
    with Cluster("--units=1", "--unit-size=256MiB", "--fault-injection") as cluster:
        writer = nfs.connect_host(cluster, "host0", is_native=False)
        file_id, stateid = writer.open_file(b"log")
        run_operation(writer, file_id, nfs.encode_write(stateid, 0, b"s" * 16384))
        leader = nfs.find_leader(cluster)["name"]
        request = [writer.encode_sequence(), nfs.encode_putfh(file_id), nfs.encode_write(stateid, 0, b"A" * 4096)]
        hold_next_write(cluster.nodes["unit0"]["metrics_url"], lambda: writer.connection.send_compound(request), b"A" * 64)
        cluster.signal_node(leader, signal.SIGSTOP)
        set_writes_held(cluster, False)
        time.sleep(0.2)
        cluster.stop_node(leader)
        writer.connection.socket.close()
        cluster.start_node(leader)
        if not cluster.wait_for_health():
            raise RuntimeError("the cluster is not healthy after 60 s")

        reader = nfs.connect_host(cluster, "host1", is_native=False)
        file_id, stateid = reader.open_file(b"log", create=False)
        if read_file(reader, file_id, stateid)[:1] != b"A":
            raise RuntimeError("the interrupted WRITE has not landed")
        run_operation(reader, file_id, nfs.encode_write(stateid, 0, b"B" * 4096))
        if not IS_CONTROL:
            print("the retransmission's status:", nfs.connect_host(cluster, "host0", is_native=False).connection.run_compound(*request)[0])
        content = read_file(reader, file_id, stateid)[:1]
        print("the file starts with", content)
        return int(content != b"B")


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
