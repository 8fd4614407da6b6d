#!/usr/bin/python3
"""The current save of a vhost-user guest is refused if its disk had no rings, as early in a boot.

Steps: a libvirt domain writes its disk. It is paused, reset, saved and, after 'image allow-restore', restored.
Expected: the guest writes again. --control leaves out the reset.
"""
from hypervisors import IS_CONTROL, SHARED_MEMORY_XML, Hypervisors, format_vhost_disk, get_domain_directory, run_main


def main():
    with Hypervisors() as cluster:
        host, save_path = cluster.hosts[0], f"{cluster.shared_directory}/save"
        cluster.import_boot_image("vm1")
        host.run_virsh("create", cluster.write_domain("vm", format_vhost_disk(get_domain_directory() + "/vm1@vhost.sock"), SHARED_MEMORY_XML), check=True)
        assert cluster.get_guest_state("vm") == "writing"
        host.run_virsh("suspend", "vm", check=True)
        if not IS_CONTROL:
            host.run_virsh("reset", "vm", check=True)
        host.run_virsh("save", "vm", save_path, check=True)
        cluster.run_command("image", "allow-restore", "vm1")
        print("virsh restore:", host.run_virsh("restore", save_path, "--running"))
        state, warnings = cluster.get_guest_state("vm"), [line for line in open(host.log_path) if "WARN" in line]
        print("the guest is", state, *warnings)
        assert state == "writing" or any("has reset its device" in line for line in warnings)
        return state != "writing"


run_main(main)
