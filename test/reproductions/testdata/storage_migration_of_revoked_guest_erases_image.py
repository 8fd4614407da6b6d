#!/usr/bin/python3
"""'virsh migrate --copy-storage-all' of a guest that has lost its qcow2 image erases the saved writes of that image's later user.

Steps: a libvirt domain runs on a qcow2 image over NBD. Its agent is paused, and a tool on another host writes 4 MiB and flushes, which revokes
the guest. The agent continues. Migrate the domain with --copy-storage-all and the same image. With --move, 'image move' takes the image instead of the pause.
Expected: the migration fails, and erases nothing. --control omits --copy-storage-all.
"""
import os
import signal
import subprocess
import sys
from pathlib import Path

from hypervisors import BOOT_PROGRAM, IS_CONTROL, MIB, Hypervisors, format_nbd_disk, get_domain_directory, run_main

DATA_OFFSET, DATA_SIZE, DISK_SIZE = 4 * MIB, 4 * MIB, 32 * MIB


def import_qcow2_image(cluster: Hypervisors) -> None:
    raw_path = cluster.write_shared_file("boot.raw", (BOOT_PROGRAM.ljust(510, b"\0") + b"\x55\xaa").ljust(DATA_OFFSET + DATA_SIZE, b"\0"))
    path = f"{cluster.directory}/vm1.qcow2"
    subprocess.run(["qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw_path, path], check=True)
    os.truncate(path, DISK_SIZE)
    cluster.run_command("image", "import", "--raw", path, "vm1")


def read_data(cluster: Hypervisors) -> bytes:
    exported_path, raw_path = f"{cluster.directory}/exported.qcow2", f"{cluster.directory}/exported.raw"
    cluster.run_command("image", "export", "vm1", exported_path, "--allow-writes", "--overwrite")
    subprocess.run(["qemu-img", "convert", "-O", "raw", exported_path, raw_path], check=True)
    return Path(raw_path).read_bytes()[DATA_OFFSET:]


def main() -> bool:
    with Hypervisors(2) as cluster:
        source, destination = cluster.hosts
        import_qcow2_image(cluster)
        disk_xml = format_nbd_disk("vm1", get_domain_directory() + "/vda.sock").replace("'raw'", "'qcow2'")
        source.run_virsh("create", cluster.write_domain("vm", disk_xml), check=True)
        assert cluster.get_guest_state("vm") == "writing"

        if "--move" in sys.argv:
            cluster.run_command("image", "move", "vm1", "--to", destination.name)
        else:
            source.agent.send_signal(signal.SIGSTOP)
        data = os.urandom(DATA_SIZE)
        status, output = destination.run_program("qemu-io", "-f", "qcow2", "nbd+unix:///vm1?socket=/run/fencefs/nbd.sock",
                                                 "-c", f"write -s {cluster.write_shared_file('data', data)} {DATA_OFFSET} {DATA_SIZE}", "-c", "flush")
        assert not status and read_data(cluster) == data, output
        source.agent.send_signal(signal.SIGCONT)
        assert cluster.get_guest_state("vm") == "I/O error"

        options = [] if IS_CONTROL else ["--copy-storage-all", "--disks-uri", f"unix://{cluster.shared_directory}/disks"]
        status, output = source.migrate_domain("vm", destination, *options)
        print(f"virsh migrate: exit status {status} {output[-200:]}")
        stored = read_data(cluster)
        print(f"the tool's data is intact: {stored == data}; all zeros: {not any(stored)}")
        return stored != data or status == 0


run_main(main)
