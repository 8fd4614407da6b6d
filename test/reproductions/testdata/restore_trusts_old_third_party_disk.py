#!/usr/bin/python3
"""A restore accepts a third-party unit on an old disk. Once the newest disk is back, an image reads another image's data.

Steps: copy the target's disk, and take a backup 4 s later. Delete the image vm; the image other reuses its blocks.
Every server loses its disk, and the target returns on the copy. 'server restore' exits with 0 and names no image.
'recover' then says to map the unit's newest disk, which loses "nothing". The operator does that, and a guest reads vm.
Expected: the restore is refused (the script then repeats it on the newest disk), and vm never returns the data of other.

--later-copy copies the disk after the backup, so that nothing can expose it at the restore. A guest then saves a write on the copy,
and the target returns to the other disk. Expected: the unit stays out of service, as one of the cluster's own units does.
--control keeps the target on one disk.
"""
import os
import signal
import subprocess
import sys
import time

import nbd
from cluster import BINARY, MIB, Cluster, read_with_timeout
from disaster import SERVERS, destroy_node, keep_reuse_log, restore_backup
from go_client import run_main

TARGET_NAME = "iqn.2027-01.test.example:san0"


def write_image(cluster, name, block, size):
    cluster.run_command("image", "create", name, f"--size={size}")
    guest = cluster.connect_export("host0", name)
    for offset in range(0, size, 8 * MIB):
        guest.pwrite(block * MIB, offset, nbd.CMD_FLAG_FUA)
    guest.shutdown()


def copy_disk(cluster):
    cluster.signal_node("target", signal.SIGSTOP)
    subprocess.run(["cp", "-a", f"{cluster.directory}/san0", f"{cluster.directory}/spare"], check=True)
    cluster.signal_node("target", signal.SIGCONT)


def restart_target(cluster, swaps_disks):
    cluster.stop_node("target")
    if swaps_disks:
        for source, destination in ("san0", "previous"), ("spare", "san0"), ("previous", "spare"):
            os.rename(f"{cluster.directory}/{source}", f"{cluster.directory}/{destination}")
    cluster.start_listening_unit("target")
    time.sleep(2)


def reproduce_fault(is_control):
    is_later_copy = "--later-copy" in sys.argv
    with Cluster("--units=1", "--unit-size=1GiB") as cluster:
        backup_path = f"{cluster.directory}/metadata.backup"
        cluster.nodes["target"] = {"log": f"{cluster.directory}/target.log", "argv": [
            BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/san0", "--size=64MiB", "--listen=127.0.0.1:3260", "--target-name", TARGET_NAME]}
        cluster.start_listening_unit("target")
        time.sleep(2)
        cluster.run_command("unit", "add", "san0", "--url", f"iscsi://127.0.0.1/{TARGET_NAME}/0")
        cluster.run_command("unit", "drain", "unit0")
        write_image(cluster, "vm", b"vm data.", 40 * MIB)
        time.sleep(2)
        if not is_later_copy:
            copy_disk(cluster)
        time.sleep(4)
        cluster.run_command("backup", backup_path)
        if is_later_copy:
            copy_disk(cluster)
        cluster.run_command("image", "delete", "vm", "--force")
        time.sleep(2)
        if is_later_copy:  # The reuse log of the newest disk must be longer than that of the copy after the restore.
            for _ in range(4):
                cluster.run_command("image", "import", "--overwrite", cluster.admin_config, "scratch")
                time.sleep(1)
        write_image(cluster, "other", b"secret! ", 56 * MIB)
        for name in SERVERS:
            destroy_node(cluster, name)
        restart_target(cluster, not is_control)
        is_restored = restore_backup(cluster, backup_path)
        if is_restored:
            print(cluster.run_command("recover", check=False))
        expected_block = b"restored" * 512 if is_later_copy else bytes(4096)
        if is_later_copy:
            guest = cluster.connect_export("host1", "vm")
            guest.pwrite(expected_block, 0, nbd.CMD_FLAG_FUA)
            guest.shutdown()
            cluster.run_command("image", "move", "vm", "--to=host0")
            time.sleep(4)
        restart_target(cluster, not is_control)
        assert is_restored or restore_backup(cluster, backup_path)
        print("healthy:", cluster.wait_for_health(15), "; check:", cluster.run_command("check", check=False).strip())
        result, data = read_with_timeout(cluster.connect_export("host0", "vm//readonly"), 4096, 0)
        print("read of vm:", result, data and data[:16])
        return data != expected_block and (result == "ok" or not is_later_copy)


keep_reuse_log()
run_main(reproduce_fault)
