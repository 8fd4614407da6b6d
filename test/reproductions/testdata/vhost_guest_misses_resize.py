#!/usr/bin/python3
"""A vhost-user guest never learns of an 'image resize' that happens while it is saved, or paused before a migration.

Under libvirt, a Linux guest has a 64 MiB disk. It is saved, the image grows to 128 MiB, and the guest is restored.
Expected: the running guest sees the new size within a minute.
--shared: that disk is a shared image.
--migrate: it is paused, resized, migrated and resumed. --control: the resize follows the restore or the resume.
"""
import sys

from hypervisors import IS_CONTROL, format_vhost_disk, get_domain_directory, run_main
from cluster import wait_until
from libvirt_guests import GuestShell, LinuxHypervisors


def is_reproduced():
    with LinuxHypervisors(2) as cluster:
        host, is_migration = cluster.hosts[0], "--migrate" in sys.argv
        cluster.run_command("image", "create", "disk", "--size=64MiB", *["--shared"] * ("--shared" in sys.argv))
        disks_xml = format_vhost_disk(f"{get_domain_directory()}/disk@vhost.sock")
        host.run_virsh("define", cluster.write_linux_domain(disks_xml), check=True)
        host.run_virsh("start", "vm", check=True)
        assert GuestShell(host, True).run_script("blockdev --getsize64 /dev/vda") == str(64 << 20)
        host.run_virsh("suspend" if is_migration else "managedsave", "vm", check=True)
        if not IS_CONTROL:
            cluster.run_command("image", "resize", "disk", "--size", "128MiB")
        if is_migration:
            status, output = host.migrate_domain("vm", cluster.hosts[1])
            assert status == 0, output
            host = cluster.hosts[1]
        host.run_virsh("resume" if is_migration else "start", "vm", check=True)
        if IS_CONTROL:
            cluster.run_command("image", "resize", "disk", "--size", "128MiB")
        guest = GuestShell(host)
        def get_size(): return int(guest.run_script("sleep 1; dd if=/dev/vda of=/dev/null count=1 iflag=direct 2> /dev/null; blockdev --getsize64 /dev/vda"))
        wait_until(lambda: get_size() == 128 << 20, 70)
        print(f"the guest's disk has {get_size() >> 20} MiB, expected 128")
        return get_size() != 128 << 20


run_main(is_reproduced)
