#!/usr/bin/python3
"""'virsh blockcopy' onto a qcow2 disk's own image is not refused. libvirt formats the target first, which erases the disk.

Steps: a libvirt domain runs on a qcow2 image over NBD, with 32 MiB of data. Run 'virsh blockcopy --xml' with that image as the target.
Expected: the job fails, and erases nothing. --control adds --reuse-external, with which libvirt does not format the target.
With --backing, the image is the base of a local overlay. With --raw-target, the target is raw, and the job zeroes the qcow2 header first.
"""
import os
import subprocess
import sys

from hypervisors import BOOT_PROGRAM, DOMAIN_UUID, IS_CONTROL, MIB, Hypervisors, get_domain_directory, run_main

DATA_OFFSET, DATA_SIZE, DISK_SIZE = 8 * MIB, 32 * MIB, 128 * MIB
TARGET_FORMAT = "raw" if "--raw-target" in sys.argv else "qcow2"


def format_source(socket_path: str) -> str:
    return f"<source protocol='nbd' name='vm1'><host transport='unix' socket='{socket_path}'/></source>"


def import_qcow2_image(cluster: Hypervisors, data: bytes) -> None:
    """The disk is written backwards, so its clusters are not in the order in which a copy allocates them."""
    boot_path = cluster.write_shared_file("boot", BOOT_PROGRAM.ljust(510, b"\0") + b"\x55\xaa")
    path = f"{cluster.directory}/vm1.qcow2"
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", path, str(DISK_SIZE)], check=True)
    for offset in reversed(range(0, DATA_SIZE, MIB)):
        chunk_path = cluster.write_shared_file("chunk", data[offset:offset + MIB])
        subprocess.run(["qemu-io", path, "-c", f"write -q -s {chunk_path} {DATA_OFFSET + offset} {MIB}"], check=True)
    subprocess.run(["qemu-io", path, "-c", f"write -q -s {boot_path} 0 512"], check=True)
    os.truncate(path, DISK_SIZE)
    cluster.run_command("image", "import", "--raw", path, "vm1")


def read_data(cluster: Hypervisors) -> bytes:
    exported_path, raw_path = f"{cluster.directory}/exported.qcow2", f"{cluster.directory}/exported.raw"
    cluster.run_command("image", "export", "vm1", exported_path, "--allow-writes")
    subprocess.run(["qemu-img", "convert", "-O", "raw", exported_path, raw_path], check=True)
    with open(raw_path, "rb") as file:
        return file.read()[DATA_OFFSET:DATA_OFFSET + DATA_SIZE]


def main() -> bool:
    with Hypervisors() as cluster:
        host, data = cluster.hosts[0], os.urandom(DATA_SIZE)
        import_qcow2_image(cluster, data)
        socket_path = get_domain_directory() + "/vda.sock"
        disk_xml = f"<disk type='network'><driver type='qcow2' discard='unmap'/>{format_source(socket_path)}"
        if "--backing" in sys.argv:
            overlay_path = cluster.write_shared_file("overlay.qcow2", "")
            subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", overlay_path, str(DISK_SIZE)], check=True)
            disk_xml = (f"<disk type='file'><driver type='qcow2' discard='unmap'/><source file='{overlay_path}'/>"
                        f"<backingStore type='network'><format type='qcow2'/>{format_source(socket_path)}<backingStore/></backingStore>")
        host.run_virsh("create", cluster.write_domain("vm", disk_xml + "<target dev='vda' bus='virtio'/></disk>"), check=True)
        assert cluster.get_guest_state("vm") == "writing"

        if "--backing" in sys.argv:
            socket_path = host.run_agent_command("attach", "vm1", "--nbd", "--domain", DOMAIN_UUID, "--user", "libvirt-qemu")
        target_path = cluster.write_shared_file("target.xml", f"<disk type='network'><driver type='{TARGET_FORMAT}'/>{format_source(socket_path)}</disk>")
        status, output = host.run_virsh("blockcopy", "vm", "vda", "--xml", target_path, "--transient-job", "--wait", "--pivot", *["--reuse-external"] * IS_CONTROL)
        print(f"virsh blockcopy: exit status {status} {output}")
        host.run_virsh("destroy", "vm", check=True)
        stored = read_data(cluster)
        lost_count = sum(stored[offset:offset + MIB] != data[offset:offset + MIB] for offset in range(0, DATA_SIZE, MIB))
        print(f"{lost_count} of {DATA_SIZE // MIB} MiB have changed; all zeros: {not any(stored)}")
        return lost_count > 0


run_main(main)
