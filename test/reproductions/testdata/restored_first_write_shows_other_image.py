#!/usr/bin/python3
"""A restore maps the extent of an unanswered first write whose allocation was never committed, and the image reads another image's data.

Steps: cut the leader off from the paused followers while a guest of vm sends a first write, and run 'backup --server' on it.
The followers continue, and give those blocks to the image other. Every server loses its disk. Restore, with --accept-data-loss as the refusal advises.
Expected: vm reads zeros there, never the data of other. --control sends no first write.
"""
import signal
import time

from machines import Machines
import nbd
from cluster import MIB, write_with_timeout
from disaster import destroy_node, list_servers_by_role, restore_backup
from go_client import run_main


def reproduce_fault(is_control):
    with Machines(unit_size="256MiB") as cluster:
        backup_path = f"{cluster.directory}/metadata.backup"
        for name in "vm", "other":
            cluster.run_command("image", "create", name, "--size=64MiB")
        guest, other_guest = cluster.connect_export("host0", "vm"), cluster.connect_export("host1", "other")
        for handle in guest, other_guest:
            handle.pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
        leader, *followers = list_servers_by_role(cluster)
        cluster.drop_packets(leader, followers)
        if not is_control:
            write_with_timeout(guest, b"b" * 4096, 32 * MIB, 0.3)
        for name in followers:
            cluster.signal_node(name, signal.SIGSTOP)
        cluster.stop_node("host0")
        time.sleep(5)
        cluster.run_command("backup", "--server", leader, backup_path)
        destroy_node(cluster, leader)
        for name in followers:
            cluster.signal_node(name, signal.SIGCONT)
        other_guest.pwrite(b"secret! " * 2 * MIB, 4 * MIB, nbd.CMD_FLAG_FUA)
        for name in followers:
            destroy_node(cluster, name)
        cluster.heal_network()
        assert restore_backup(cluster, backup_path) or restore_backup(cluster, backup_path, "--accept-data-loss")
        data = cluster.connect_export("host1", "vm").pread(4096, 32 * MIB)
        print("read of vm:", bytes(data[:16]))
        return any(data)


run_main(reproduce_fault)
