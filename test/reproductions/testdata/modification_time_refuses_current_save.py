#!/usr/bin/python3
"""The current libvirt save of an NBD guest is refused because of its modification time.

Steps: with save_image_format = "gzip", run 'virsh managedsave', 'virsh managedsave-define' with the unchanged XML, and 'virsh start'.
Expected: the guest continues. --control leaves out the second command.
"""
import hypervisors
from hypervisors import *


def main():
    hypervisors.SETUP_SCRIPT = SETUP_SCRIPT.replace("mount --bind etc", """echo 'save_image_format = "gzip"' >> etc/libvirt/qemu.conf\nmount --bind etc""")
    with Hypervisors() as cluster:
        host = cluster.hosts[0]
        cluster.import_boot_image("vm1")
        host.run_virsh("define", cluster.write_domain("vm", format_nbd_disk("vm1", get_domain_directory() + "/vda.sock")), check=True)
        host.run_virsh("start", "vm", check=True)
        assert cluster.get_guest_state("vm") == "writing"
        host.run_virsh("managedsave", "vm", check=True)
        if not IS_CONTROL:
            xml_path = cluster.write_shared_file("saved.xml", host.run_virsh("managedsave-dumpxml", "vm", check=True)[1])
            host.run_virsh("managedsave-define", "vm", xml_path, "--running", check=True)
        status, output = host.run_virsh("start", "vm")
        if status:
            assert "boot the guest afresh" in output, output
            print(output[-330:])
        return status or cluster.get_guest_state("vm") != "writing"


run_main(main)
