#!/usr/bin/python3
"""A saved guest is restored although its image has changed since the save, and destroys files that were synced meanwhile.

1. A Linux guest mounts ext4, is saved to a file (migrate exec:), and its QEMU exits.
2. The same domain boots afresh, writes and syncs /later, unmounts, and its QEMU exits.
3. The save is restored. The guest writes a file and unmounts.

Expected: "Nobody writes an image from an outdated view", so the restore or its writes are refused.
The disk is vhost-user, or NBD with --nbd. With --tool, qemu-img writes /later in step 2. --control leaves out step 2.
"""
import sys
import time

from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, format_vhost_disk, run_main, run_shell


def stop_machine(machine):
    machine.execute_command("quit")
    machine.process.wait()
    time.sleep(2)


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        raw_path, save_path = f"{cluster.directory}/disk.raw", f"{cluster.directory}/saved"
        run_shell(f"mkfs.ext4 -q -b 4096 {raw_path} 64M")
        cluster.run_command("image", "import", raw_path, "disk")
        is_nbd = "--nbd" in sys.argv
        disk = format_nbd_disk(cluster.attach_image("host0", "disk", "--nbd")) if is_nbd else format_vhost_disk(cluster.attach_image("host0", "disk"))
        guest = Machine(cluster, disk)
        guest.run_script("mount /dev/vda /disk; echo first > /disk/first; sync")
        guest.set_bandwidth(8 << 30)
        guest.execute_command("migrate", {"uri": f"exec:cat > {save_path}"})
        assert wait_until(lambda: guest.execute_command("query-migrate")["status"] == "completed", 60)
        stop_machine(guest)
        if "--tool" in sys.argv:
            cluster.run_command("image", "export", "disk", raw_path, "--overwrite")
            run_shell(f"e2fsck -fy {raw_path}; echo synced-later > {save_path}.text; debugfs -w -R 'write {save_path}.text later' {raw_path}")
            run_shell(f"qemu-img convert -n -f raw -O raw {raw_path} '{cluster.format_url('host0', 'disk')}'")
        elif not IS_CONTROL:
            guest = Machine(cluster, disk)
            guest.run_script("mount /dev/vda /disk; echo synced-later > /disk/later; sync; umount /disk")
            stop_machine(guest)
        try:
            guest = Machine(cluster, disk, is_incoming=True)
        except EOFError as error:
            print("the restore has been refused:", error)
            return IS_CONTROL
        guest.execute_command("migrate-incoming", {"uri": f"exec:cat {save_path}"})
        assert wait_until(lambda: guest.execute_command("query-status")["status"] == "paused", 60)
        guest.execute_command("cont")
        guest.start_script("echo restored > /disk/restored; sync; umount /disk")
        print("the restored guest's write and sync:", guest.wait_for_script())
        stop_machine(guest)
        cluster.run_command("image", "export", "disk", raw_path, "--overwrite")
        name, expected_text = ("first", "first") if IS_CONTROL else ("later", "synced-later")
        text = run_shell(f"debugfs -R 'cat {name}' {raw_path} 2>&1 | tail -n +2", check=False)
        print(f"/{name}: {text!r}")
        return text != expected_text


run_main(is_reproduced)
