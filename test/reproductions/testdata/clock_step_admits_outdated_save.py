#!/usr/bin/python3
"""After a step of the leader's clock, an outdated save of an NBD guest is restored and uses the image.

Steps: 'virsh save' a domain. While the leader's clock is two minutes slow, boot the domain afresh, and destroy it after it has written.
Correct the clock, and restore the save.
Expected: the restore is refused. --control steps the clock by 0 s.
"""
from hypervisors import *

from current_save_is_refused import set_clock_offset


def main():
    with Hypervisors() as cluster:
        host, leader_pid, save_path = cluster.hosts[0], cluster.nodes["server0"]["pid"], f"{cluster.shared_directory}/save"
        cluster.import_boot_image("vm1")
        host.run_virsh("define", cluster.write_domain("vm", format_nbd_disk("vm1", get_domain_directory() + "/vda.sock")), check=True)
        host.run_virsh("start", "vm", check=True)
        assert cluster.get_guest_state("vm") == "writing"
        host.run_virsh("save", "vm", save_path, check=True)
        set_clock_offset(leader_pid, 0 if IS_CONTROL else -120)
        host.run_virsh("start", "vm", check=True)
        assert cluster.get_guest_state("vm") == "writing"
        host.run_virsh("destroy", "vm", check=True)
        set_clock_offset(leader_pid, 0)
        status, output = host.run_virsh("restore", save_path)
        print(f"virsh restore: exit status {status} {output[-120:]}")
        assert status == 0 or "boot the guest afresh" in output
        return status == 0


run_main(main)
