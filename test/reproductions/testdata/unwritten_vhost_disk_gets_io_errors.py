#!/usr/bin/python3
"""A vhost-user guest from its newest save gets I/O errors, also after further reboots, if its last QEMU has only read the disk and its rings are new.

A Linux guest under libvirt writes its disk and is destroyed. It boots again, reads the disk, is reset, and is paused while its firmware starts.
Run 'virsh managedsave', 'virsh start' and 'virsh resume'. Nothing else uses the image. Expected: the guest boots and writes its disk, also after another reboot.
--unbound: the guest runs at the save, but has no driver for the disk. It reboots after the restore.
--reset: a paused guest is saved, restored, reset and resumed. --control: the second boot writes the disk too.
"""
import sys

from hypervisors import IS_CONTROL, format_vhost_disk, get_domain_directory, run_main
from libvirt_guests import GuestShell, LinuxHypervisors

WRITE_SCRIPT = "dd if=/dev/zero of=/dev/vda bs=4096 count=1 oflag=direct 2> /dev/null && echo saved || echo failed"
VARIANT = next((name for name in ("unbound", "reset") if f"--{name}" in sys.argv), "reboot")


def boot_and_write(host, *commands):
    shell = GuestShell(host)
    for command in commands:
        host.run_virsh(command, "vm", check=True)
    shell.wait_for_boot()
    result = shell.run_script(WRITE_SCRIPT)
    shell.serial.socket.close()
    return result


def is_reproduced():
    with LinuxHypervisors(1) as cluster:
        host = cluster.hosts[0]
        cluster.run_command("image", "create", "disk", "--size=64MiB")
        host.run_virsh("define", cluster.write_linux_domain(format_vhost_disk(f"{get_domain_directory()}/disk@vhost.sock")), check=True)
        host.run_virsh("start", "vm", check=True)
        shell = GuestShell(host, True)
        shell.run_script("echo first > /dev/vda; sync")
        shell.serial.socket.close()
        host.run_virsh("destroy", "vm", check=True)
        host.run_virsh("start", "vm", check=True)
        shell = GuestShell(host, True)
        shell.run_script(WRITE_SCRIPT if IS_CONTROL else "dd if=/dev/vda of=/dev/null count=1")
        if VARIANT == "unbound":
            shell.run_script("rmmod virtio_blk")
        else:
            host.run_virsh("reset vm; suspend vm" if VARIANT == "reboot" else "suspend vm", check=True)
        shell.serial.socket.close()

        host.run_virsh("managedsave", "vm", check=True)
        host.run_virsh("start", "vm", check=True)
        commands = {"reboot": ["resume"], "unbound": ["reset"]}.get(VARIANT, ["reset", "resume"])
        results = [boot_and_write(host, *commands), boot_and_write(host, "reset")]
        print(*[line for line in open(host.log_path) if "WARN" in line][:1])
        print("the guest's first write, and that after one more reboot:", results)
        return results != ["saved", "saved"]


run_main(is_reproduced)
