#!/usr/bin/python3
"""A retransmitted WRITE that had never landed omits some of its sectors, so that two completed writes of one block leave a mixture.

Steps: host0 rewrites a 4 KiB block and changes only its first sector. The machine with the leader and the unit fails before any data is written.
Both restart. host1 reads the old block, and replaces it. host0 retransmits its WRITE, which succeeds.
With --leader-only, only the leader fails, and the WRITE has 512 KiB.
Expected: the range holds the data of one of the two writes. --control changes every sector.
"""
import json
import sys
import time
import urllib.request

import nfs
from cluster import KIB, Cluster
from go_client import run_main

NFS4ERR_DELAY = 10008
IS_LEADER_ONLY = "--leader-only" in sys.argv
WRITE_SIZE = 512 * KIB if IS_LEADER_ONLY else 4 * KIB


def set_queue_held(cluster, is_held):
    url = cluster.nodes["unit0"]["metrics_url"].removesuffix("/metrics") + "/faults/unit"
    request = urllib.request.Request(url, json.dumps({"is_queue_held": is_held}).encode(), {"Content-Type": "application/json"}, method="PUT")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()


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
    reader = run_operation(session, file_id, nfs.encode_read(stateid, 0, WRITE_SIZE))
    reader.read_word()
    return reader.read_opaque()


def reproduce_fault(is_control):
    with Cluster("--units=1", "--unit-size=256MiB", "--fault-injection") as cluster:
        old_data, other_data = b"s" * WRITE_SIZE, b"B" * WRITE_SIZE
        interrupted_data = b"A" * WRITE_SIZE if is_control else b"A" * 512 + old_data[512:]
        writer = nfs.connect_host(cluster, "host0", is_native=False)
        file_id, stateid = writer.open_file(b"database")
        run_operation(writer, file_id, nfs.encode_write(stateid, 0, old_data))
        leader = nfs.find_leader(cluster)["name"]
        set_queue_held(cluster, True)
        request = [writer.encode_sequence(), nfs.encode_putfh(file_id), nfs.encode_write(stateid, 0, interrupted_data)]
        writer.connection.send_compound(request)
        time.sleep(0.3)
        failed_nodes = [leader] if IS_LEADER_ONLY else [leader, "unit0"]
        for name in failed_nodes:
            cluster.stop_node(name)
        writer.connection.socket.close()
        for name in failed_nodes:
            cluster.start_node(name)
        if IS_LEADER_ONLY:
            time.sleep(3)  # The next leader's preempt aborts the queued commands.
            set_queue_held(cluster, False)
        if not cluster.wait_for_health():
            raise RuntimeError("the cluster is not healthy after 60 s")

        other = nfs.connect_host(cluster, "host1", is_native=False)
        file_id, stateid = other.open_file(b"database", create=False)
        if read_file(other, file_id, stateid) != old_data:
            raise RuntimeError("the interrupted WRITE has landed")
        run_operation(other, file_id, nfs.encode_write(stateid, 0, other_data))
        status = nfs.connect_host(cluster, "host0", is_native=False).connection.run_compound(*request)[0]
        content = read_file(other, file_id, stateid)
        print(f"status of the retransmission: {status}; first bytes of eight equal parts: {content[::WRITE_SIZE // 8]}")
        return status == 0 and content not in (interrupted_data, other_data)


run_main(reproduce_fault)
