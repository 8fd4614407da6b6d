#!/usr/bin/python3
"""A restore loses the images and extents that are newer than its backup, and needs no flag for it.

Steps: a backup is taken. A guest saves a block in a new extent of an old image, and one in a new image. All servers lose their disks. Restore.
Expected: the restore is refused, or both blocks are kept. --control takes the backup after the writes.
"""
import nbd
from cluster import MIB, Cluster
from disaster import SERVERS, destroy_node, restore_backup
from go_client import run_main


def main(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        backup_path, block = f"{cluster.directory}/metadata.backup", b"x" * 4096
        cluster.run_command("image", "create", "old", "--size=256MiB")
        cluster.run_command("backup", backup_path)
        cluster.run_command("image", "create", "new", "--size=256MiB")
        for name in ("old", "new"):
            cluster.connect_export("host0", name).pwrite(block, 128 * MIB, nbd.CMD_FLAG_FUA)
        if is_control:
            cluster.run_command("backup", "--overwrite", backup_path)
        for name in SERVERS:
            destroy_node(cluster, name)
        if not restore_backup(cluster, backup_path):
            return False
        is_extent_lost = cluster.connect_export("host1", "old//readonly").pread(4096, 128 * MIB) != block
        is_image_lost = "new" not in cluster.run_command("image", "list").split()
        print(f"the extent is lost: {is_extent_lost}, the image is lost: {is_image_lost}")
        return is_extent_lost or is_image_lost


run_main(main)
