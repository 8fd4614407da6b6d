#!/usr/bin/python3
"""A restore readmits a host that was removed while no unit could record it.

Steps: take a backup. The only unit stops, and host1 is removed. All servers lose their disks, and the unit starts. Restore.
Expected: host1's certificate is refused. --control leaves the unit running.
"""
from cluster import Cluster, wait_until
from disaster import SERVERS, destroy_node, restore_backup
from go_client import dial_host, run_main


def is_admitted(cluster):
    try:
        return dial_host(cluster, "host1").call("stat", name="vm").error == "ok"
    except RuntimeError as error:
        assert "ErrPermission" in str(error), error
        return False


def main(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        backup_path = f"{cluster.directory}/metadata.backup"
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        cluster.stop_node("host1")
        cluster.run_command("backup", backup_path)
        if not is_control:
            cluster.stop_node("unit0")
        print("host remove:", cluster.run_command("host", "remove", "host1", check=is_control))
        assert not is_admitted(cluster)
        for name in SERVERS:
            destroy_node(cluster, name)
        if not is_control:
            cluster.start_node("unit0")
        assert wait_until(lambda: restore_backup(cluster, backup_path), 30)  # It is refused until the unit answers.
        return is_admitted(cluster)


run_main(main)
