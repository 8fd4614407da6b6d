#!/usr/bin/python3
"""libvirt restores a saved NBD guest although its --shared image has been replaced since. The guest destroys the new image's files.

A Linux guest mounts ext4 and is saved. 'image import --overwrite', without --force, replaces the image by a file system with /later.
The domain is started, and writes a file. Expected: the restore "is refused once the image has been written, shrunk or replaced since the save".
--read-only: the image is not shared, and the disk is <readonly/>. The restored guest reads /first, and must not get the bytes of /later.
--control: the image is not shared, and the disk is writable.
"""
import sys
import time

from hypervisors import IS_CONTROL, format_nbd_disk, get_domain_directory, run_main
from guests import run_shell
from libvirt_guests import GuestShell, LinuxHypervisors


def is_reproduced():
    with LinuxHypervisors(1) as cluster:
        host, is_read_only = cluster.hosts[0], "--read-only" in sys.argv and not IS_CONTROL

        def import_file_system(name):
            run_shell(f"cd {cluster.directory}; mkdir {name}; echo {name} > {name}/{name}; mkfs.ext4 -q -b 4096 -d {name} {name}.raw 64M")
            cluster.run_command("image", "import", f"{cluster.directory}/{name}.raw", "disk", "--overwrite")

        cluster.run_command("image", "create", "disk", "--size", "64MiB", *["--shared"] * (not IS_CONTROL and not is_read_only))
        import_file_system("first")
        disk = format_nbd_disk("disk", f"{get_domain_directory()}/vda.sock", extra_xml="<readonly/>" * is_read_only)
        host.run_virsh("define", cluster.write_linux_domain(disk), check=True)
        host.run_virsh("start", "vm", check=True)
        GuestShell(host, True).run_script("mount /dev/vda /disk; ls -l /disk; sync")
        host.run_virsh("managedsave", "vm", check=True)
        time.sleep(2)
        import_file_system("later")
        assert cluster.read_guest_file("disk", "later") == "later"
        status, output = host.run_virsh("start", "vm")
        print("the restore:", output)
        if status:
            return False
        guest = GuestShell(host)
        guest.start_script("cat /disk/first" if is_read_only else "echo outdated > /disk/outdated; umount /disk")
        result, text = guest.wait_for_script(), cluster.read_guest_file("disk", "later")
        print(f"the guest's script: {result}; /later: {text!r}")
        return result == (0, "later") or text != "later"


run_main(is_reproduced)
