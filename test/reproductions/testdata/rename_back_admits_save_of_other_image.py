#!/usr/bin/python3
"""libvirt restores a saved guest on another --shared image, if that image had the same name earlier. The guest destroys its files.

1. 'disk' has the file /first. It is renamed to 'disk-old', and a file system with /later is imported as 'disk'.
2. A Linux guest mounts 'disk', and is saved.
3. The operator rolls back: 'disk' is renamed to 'disk-new', and 'disk-old' to 'disk'. The domain is started, and writes a file.

Expected: the restore is refused, since the image has been replaced. --control gives the old image a third name before step 3.
--read-only: the images are not shared, and the disk is <readonly/>. The restored guest reads /later, and must not get the bytes of /first.
"""
import sys
import time

from hypervisors import IS_CONTROL, format_nbd_disk, get_domain_directory, run_main
from guests import run_shell
from libvirt_guests import GuestShell, LinuxHypervisors


def is_reproduced():
    with LinuxHypervisors(1) as cluster:
        host, is_read_only = cluster.hosts[0], "--read-only" in sys.argv

        def import_file_system(name):
            cluster.run_command("image", "create", "disk", "--size", "64MiB", *["--shared"] * (not is_read_only))
            run_shell(f"cd {cluster.directory}; mkdir {name}; echo {name} > {name}/{name}; mkfs.ext4 -q -b 4096 -d {name} {name}.raw 64M")
            cluster.run_command("image", "import", f"{cluster.directory}/{name}.raw", "disk", "--overwrite")

        import_file_system("first")
        cluster.run_command("image", "rename", "disk", "disk-old")
        import_file_system("later")
        disk = format_nbd_disk("disk", f"{get_domain_directory()}/vda.sock", extra_xml="<readonly/>" * is_read_only)
        host.run_virsh("define", cluster.write_linux_domain(disk), check=True)
        host.run_virsh("start", "vm", check=True)
        GuestShell(host, True).run_script("mount /dev/vda /disk; ls -l /disk; sync")
        host.run_virsh("managedsave", "vm", check=True)
        time.sleep(2)
        for names in [("disk", "disk-new")] + ([("disk-old", "other"), ("other", "disk")] if IS_CONTROL else [("disk-old", "disk")]):
            cluster.run_command("image", "rename", *names)
        assert cluster.read_guest_file("disk", "first") == "first"
        status, output = host.run_virsh("start", "vm")
        print("the restore:", output)
        if status:
            assert "replaced or shrunk" in output
            return False
        guest = GuestShell(host)
        guest.start_script("cat /disk/later" if is_read_only else "echo outdated > /disk/outdated; umount /disk")
        result, text = guest.wait_for_script(), cluster.read_guest_file("disk", "first")
        print(f"the guest's script: {result}; /first: {text!r}")
        return result == (0, "first") or text != "first"


run_main(is_reproduced)
