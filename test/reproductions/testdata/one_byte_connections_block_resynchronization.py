#!/usr/bin/python3
"""Connections without credentials that each send one byte pass the new screening, and use up the 16 slots of a mirror port.

Steps: hold 500 connections to the secondary's mirror port, send one byte on each, and replace those that are closed.
Pause the secondary for 3 s. Expected: the pair is in sync again within 45 s. --control sends no byte.
"""
import multiprocessing
import re
import selectors
import signal
import socket
import time

from cluster import Cluster
from go_client import run_main

CONNECTION_COUNT = 500


def hold_connections(address, payload):
    selector = selectors.DefaultSelector()
    while True:
        for _ in range(CONNECTION_COUNT - len(selector.get_map())):
            connection = socket.create_connection(address)
            connection.send(payload)
            selector.register(connection, selectors.EVENT_READ)
        for key, _ in selector.select(0.1):
            try:
                if key.fileobj.recv(4096):
                    continue
            except OSError:
                pass
            selector.unregister(key.fileobj).fileobj.close()


def main(is_control):
    with Cluster("--units=1", "--unit-size=1GiB", "--hosts=1", "--unit-replicas=2") as cluster:
        assert cluster.wait_for_health()
        match = re.search(r"^mirror_address = '(.*):(\d+)'", open(cluster.nodes["unit0b"]["config"]).read(), re.M)
        holder = multiprocessing.Process(target=hold_connections, args=((match[1], int(match[2])), b"" if is_control else b"\x16"), daemon=True)
        holder.start()
        time.sleep(2)
        cluster.signal_node("unit0b", signal.SIGSTOP)
        time.sleep(3)
        cluster.signal_node("unit0b", signal.SIGCONT)
        is_healthy = cluster.wait_for_health(45)
        holder.kill()
        print(f"healthy beside the connections: {is_healthy}; after they are closed: {cluster.wait_for_health(20)}")
        return not is_healthy


run_main(main)
