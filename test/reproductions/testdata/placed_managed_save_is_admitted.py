#!/usr/bin/python3
"""An outdated save that is copied into libvirt's directory of managed saves while its domain runs is taken for that run's.

A guest with an NBD disk is saved and started twice. The first save is copied back, and the domain is saved to another path and started.
Expected: the start is refused. --control: the domain is destroyed instead of saved.
"""
from hypervisors import IS_CONTROL, Hypervisors, format_nbd_disk, get_domain_directory, run_main

MANAGED_SAVE_PATH = "/var/lib/libvirt/qemu/save/vm.save"


def main() -> bool:
    with Hypervisors() as cluster:
        host = cluster.hosts[0]
        cluster.import_boot_image("disk")
        host.run_virsh("define", cluster.write_domain("vm", format_nbd_disk("disk", get_domain_directory() + "/vda.sock")), check=True)
        host.run_virsh("start", "vm", check=True)
        for index in range(2):
            host.run_virsh("managedsave", "vm", check=True)
            assert host.run_program("cp", MANAGED_SAVE_PATH, f"{cluster.shared_directory}/save{index}")[0] == 0
            host.run_virsh("start", "vm", check=True)
            assert cluster.get_guest_state("vm", 60) == "writing"
        assert host.run_program("cp", f"{cluster.shared_directory}/save0", MANAGED_SAVE_PATH)[0] == 0
        host.run_virsh(*("destroy", "vm") if IS_CONTROL else ("save", "vm", f"{cluster.shared_directory}/other"), check=True)
        return host.run_virsh("start", "vm")[0] == 0


run_main(main)
