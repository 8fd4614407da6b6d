#!/usr/bin/python3
"""After an abandoned restore, a backup with an uncommitted allocation is restored with no flag, and an image reads another image's data.

Steps: take a backup. Cut the leader off from the paused followers while it allocates an extent for vm, and run 'backup --server' on it.
The followers continue, and give those blocks to the image other. Every server loses its disk.
The operator restores the first backup, reads that later data would be lost, starts no server, and restores the second one instead.
Expected: that restore needs --accept-data-loss, or vm reads zeros. --control leaves out the first restore.
"""
import signal
import time

from machines import Machines
import nbd
from cluster import MIB
from disaster import SERVERS, destroy_node, empty_directories, list_servers_by_role, restore_backup
from go_client import run_main


def reproduce_fault(is_control):
    with Machines(unit_size="256MiB") as cluster:
        first_path, second_path = f"{cluster.directory}/first.backup", f"{cluster.directory}/second.backup"
        for name in "vm", "other":
            cluster.run_command("image", "create", name, "--size=64MiB")
        guest, other_guest = cluster.connect_export("host0", "vm"), cluster.connect_export("host1", "other")
        for handle in guest, other_guest:
            handle.pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
        cluster.run_command("backup", first_path)
        leader, *followers = list_servers_by_role(cluster)
        cluster.drop_packets(leader, followers)
        guest.aio_zero(4 * MIB, 32 * MIB, flags=nbd.CMD_FLAG_NO_HOLE)
        guest.poll(300)
        for name in followers:
            cluster.signal_node(name, signal.SIGSTOP)
        cluster.stop_node("host0")
        time.sleep(5)
        cluster.run_command("backup", "--server", leader, second_path)
        destroy_node(cluster, leader)
        for name in followers:
            cluster.signal_node(name, signal.SIGCONT)
        other_guest.pwrite(b"secret! " * 2 * MIB, 4 * MIB, nbd.CMD_FLAG_FUA)
        for name in followers:
            destroy_node(cluster, name)
        cluster.heal_network()
        if not is_control:
            print(cluster.run_command("server", "restore", first_path, "--config", cluster.nodes[SERVERS[0]]["config"]))
            empty_directories(cluster, SERVERS[0], "data_directory")
        if not restore_backup(cluster, second_path):
            return False
        data = cluster.connect_export("host1", "vm").pread(4096, 32 * MIB)
        print("read of vm:", bytes(data[:16]))
        return any(data)


run_main(reproduce_fault)
