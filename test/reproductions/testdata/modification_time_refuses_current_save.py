#!/usr/bin/python3
"""The current libvirt save of an NBD guest is refused because of its modification time.

Steps: with save_image_format = "gzip", run 'virsh managedsave', 'virsh managedsave-define' with the unchanged XML, and 'virsh start'.
With --lag, the save is uncompressed and has its clock. Its modification time is set 300 ms back, as by a file server whose clock lags.
The domain then also has a qcow2 disk with a persistent bitmap, which QEMU writes at the end of the save. The steps run 5 times.
Expected: the guest continues. --control leaves out the command or the lag.
"""
import hypervisors
from hypervisors import *

HAS_LAG, LAG_SECONDS = "--lag" in sys.argv, 0.3


def main():
    if not HAS_LAG:
        hypervisors.SETUP_SCRIPT = SETUP_SCRIPT.replace("mount --bind etc", """echo 'save_image_format = "gzip"' >> etc/libvirt/qemu.conf\nmount --bind etc""")
    with Hypervisors() as cluster:
        host, save_path = cluster.hosts[0], f"{cluster.shared_directory}/save"
        cluster.import_boot_image("vm1")
        disks_xml = format_nbd_disk("vm1", get_domain_directory() + "/vda.sock")
        if HAS_LAG:
            path = f"{cluster.directory}/data.qcow2"
            subprocess.run(f"qemu-img create -q -f qcow2 {path} 8M && qemu-img bitmap --add {path} backup && truncate -s 16M {path}", shell=True, check=True)
            cluster.run_command("image", "import", "--raw", path, "data")
            disks_xml += format_nbd_disk("data", get_domain_directory() + "/vdb.sock", "vdb").replace("type='raw'", "type='qcow2'")
        host.run_virsh("define", cluster.write_domain("vm", disks_xml), check=True)
        host.run_virsh("start", "vm", check=True)
        for _ in range(5 if HAS_LAG else 1):
            assert cluster.get_guest_state("vm") == "writing"
            if HAS_LAG:
                time.sleep(2)  # The run must be longer than the lag.
                host.run_virsh("save", "vm", save_path, check=True)
                if not IS_CONTROL:
                    os.utime(save_path, (os.stat(save_path).st_mtime - LAG_SECONDS,) * 2)
                status, output = host.run_virsh("restore", save_path)
            else:
                host.run_virsh("managedsave", "vm", check=True)
                if not IS_CONTROL:
                    xml_path = cluster.write_shared_file("saved.xml", host.run_virsh("managedsave-dumpxml", "vm", check=True)[1])
                    host.run_virsh("managedsave-define", "vm", xml_path, "--running", check=True)
                status, output = host.run_virsh("start", "vm")
            if status:
                assert "boot the guest afresh" in output, output
                print(output[-330:])
                return True
        return cluster.get_guest_state("vm") != "writing"


run_main(main)
