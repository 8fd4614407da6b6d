#!/usr/bin/python3
"""After a restore of the metadata, an NBD guest's outdated save is admitted, and destroys a synced file that the restore has kept.

1. A Linux guest mounts ext4, is saved to a file, and its QEMU exits. A backup is taken.
2. The same domain boots afresh, writes and syncs /later, unmounts, and its QEMU exits.
3. Every server loses its disk, and the backup is restored. /later is intact.
4. The save, with its own modification time, is restored. The guest writes a file and unmounts.

Expected: step 4 is refused. --control leaves out step 3.
"""
from cluster import wait_until
from disaster import SERVERS, destroy_node, restore_backup
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main, run_shell


class RestoredMachine(Machine):
    def wait_for_boot(self, timeout_seconds=60):
        assert wait_until(lambda: self.execute_command("query-status")["status"] == "running", timeout_seconds)


def read_later_file(cluster, raw_path):
    cluster.run_command("image", "export", "disk", raw_path, "--overwrite")
    return run_shell(f"debugfs -R 'cat later' {raw_path} 2>&1 | tail -n +2", check=False)


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        raw_path, save_path, backup_path = (f"{cluster.directory}/{name}" for name in ("disk.raw", "saved", "metadata.backup"))
        # Every extent is allocated before the backup.
        run_shell(f"head -c 64M /dev/urandom > {raw_path}; mkfs.ext4 -q -F -b 4096 -E nodiscard {raw_path}")
        cluster.run_command("image", "import", raw_path, "disk")
        disk = format_nbd_disk(cluster.attach_image("host0", "disk", "--nbd"))
        guest = Machine(cluster, disk)
        guest.run_script("mount /dev/vda /disk; echo first > /disk/first; sync")
        guest.set_bandwidth(8 << 30)
        guest.execute_command("migrate", {"uri": f"exec:cat > {save_path}"})
        assert wait_until(lambda: guest.execute_command("query-migrate")["status"] == "completed", 60)
        guest.kill()
        cluster.run_command("backup", backup_path)

        guest = Machine(cluster, disk)
        guest.run_script("mount /dev/vda /disk; echo synced-later > /disk/later; sync; umount /disk")
        guest.kill()
        if not IS_CONTROL:
            for name in SERVERS:
                destroy_node(cluster, name)
            assert restore_backup(cluster, backup_path) and cluster.wait_for_health()
        assert read_later_file(cluster, raw_path) == "synced-later"
        try:
            guest = RestoredMachine(cluster, [*disk, "-incoming", f"exec:cat {save_path}"])
        except EOFError as error:
            assert "boot the guest afresh" in str(error), error
            return False
        guest.start_script("echo restored > /disk/restored; sync; umount /disk")
        print("the restored guest's write and sync:", guest.wait_for_script())
        guest.kill()
        text = read_later_file(cluster, raw_path)
        print(f"/later: {text!r}")
        return text != "synced-later"


run_main(is_reproduced)
