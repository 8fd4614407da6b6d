#!/usr/bin/python3
"""An outdated vhost-user guest that is saved again counts as current after a later run without a write, and destroys a synced file.

1. A Linux guest under libvirt has ext4 on a vhost-user disk. It suspends to RAM, is woken, and is saved.
2. The domain boots afresh, writes the file "later", syncs, unmounts and ends.
3. The save is restored paused, and saved again. The domain boots afresh, only reads the disk, and ends.
4. The second save is restored. The guest writes another file, and syncs.

Expected: the guest's requests fail, and "later" is intact. --control leaves out the boot of step 3.
"""
import time

from hypervisors import IS_CONTROL, format_vhost_disk, get_domain_directory, run_main
from cluster import MIB, wait_until
from guests import run_shell
from libvirt_guests import GuestShell, LinuxHypervisors

# The script channel is unusable after a wake-up, so the guest reports on its console.
WRITE_SCRIPT = "echo outdated > /disk/outdated; sync /disk/outdated && result=saved || result=failed; sync; echo write result: $result > /dev/kmsg"


def suspend_and_wake_guest(host, write_delay_seconds):
    """The guest runs WRITE_SCRIPT write_delay_seconds after its wake-up."""
    GuestShell(host).run_script("(set +e; sleep 1; echo deep > /sys/power/mem_sleep; echo mem > /sys/power/state; echo has woken > /dev/kmsg; "
                                f"sleep {write_delay_seconds}; {WRITE_SCRIPT}) &")
    assert wait_until(lambda: host.run_virsh("domstate", "vm")[1] == "pmsuspended", 60)
    host.run_virsh("dompmwakeup", "vm", check=True)
    wait_for_console_line(host, "has woken")


def wait_for_console_line(host, text):
    def list_lines(): return [line.strip() for line in open(f"{host.directory}/run/console", errors="replace") if text in line]
    assert wait_until(list_lines, 60), f"the console has no line with {text!r}"
    return list_lines()[-1]


def is_reproduced():
    with LinuxHypervisors(1) as cluster:
        host = cluster.hosts[0]
        disk_path, save_path = cluster.write_shared_file("disk.raw", bytes(64 * MIB)), f"{cluster.shared_directory}/save"
        run_shell(f"mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 {disk_path}")
        cluster.run_command("image", "import", disk_path, "disk")
        host.run_virsh("define", cluster.write_linux_domain(format_vhost_disk(f"{get_domain_directory()}/disk@vhost.sock")), check=True)
        host.run_virsh("start", "vm", check=True)
        GuestShell(host, True).run_script("mount -o noinit_itable /dev/vda /disk; echo first > /disk/first; sync; sleep 3; sync")
        suspend_and_wake_guest(host, 15)
        host.run_virsh("save", "vm", save_path, check=True)

        host.run_virsh("start", "vm", check=True)
        GuestShell(host, True).run_script("mount /dev/vda /disk; echo later > /disk/later; sync; umount /disk")
        host.run_virsh("destroy", "vm", check=True)
        assert cluster.read_guest_file("disk", "later") == "later"

        host.run_virsh("restore", save_path, "--paused", check=True)
        time.sleep(3)
        host.run_virsh("save", "vm", save_path, check=True)
        if not IS_CONTROL:
            host.run_virsh("start", "vm", check=True)
            GuestShell(host, True).run_script("dd if=/dev/vda of=/dev/null count=1")
            host.run_virsh("destroy", "vm", check=True)

        status, output = host.run_virsh("restore", save_path, "--running")
        print("virsh restore:", output)
        if status == 0:
            print(wait_for_console_line(host, "write result"))
            host.run_virsh("destroy", "vm", check=True)
        print(*[line for line in open(host.log_path) if "WARN" in line])
        content = cluster.read_guest_file("disk", "later")
        print(f"the file later has {content!r}, expected 'later'")
        return content != "later"


run_main(is_reproduced)
