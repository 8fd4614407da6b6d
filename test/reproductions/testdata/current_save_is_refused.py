#!/usr/bin/python3
"""The managed save of an NBD guest is refused, although nothing has written its image since.

Steps: a libvirt domain boots twice. Run 'virsh managedsave' and 'virsh start', with any of these triggers:
  --clock         The leader's clock is one hour ahead while the guest boots, and is corrected before the save.
  --host-clock    The agent's clock is stepped one hour ahead between the save and the start.
  --bypass-cache  Both commands get that option, and the guest has almost no memory in use.
  --bitmap        The domain also has a qcow2 disk with a persistent bitmap, which QEMU writes at the end of the save.
Expected: the guest continues. --control leaves the trigger out.
"""
from hypervisors import *

import ctypes
import struct


def find_vdso(pid):
    line = next(line for line in open(f"/proc/{pid}/maps") if line.endswith("[vdso]\n"))
    return [int(address, 16) for address in line.split()[0].split("-")]


def set_clock_offset(pid, offset_seconds):
    """Make clock_gettime(CLOCK_REALTIME) add offset_seconds in process pid, as in clock_jump_invalidates_backup."""
    function_offset = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - find_vdso(os.getpid())[0]
    start, end = find_vdso(pid)
    code, code_address = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", offset_seconds) + b"\xc3", end - 32
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.05)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), code, code_address)
        os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", code_address - start - function_offset - 5), start + function_offset)
    os.kill(pid, signal.SIGCONT)


def has_trigger(flag):
    return flag in sys.argv and not IS_CONTROL


def main():
    with Hypervisors() as cluster:
        host, leader_pid = cluster.hosts[0], cluster.nodes["server0"]["pid"]
        cluster.import_boot_image("vm1")
        disks_xml = format_nbd_disk("vm1", get_domain_directory() + "/vda.sock")
        if has_trigger("--bitmap"):
            path = f"{cluster.directory}/data.qcow2"
            subprocess.run(f"qemu-img create -q -f qcow2 {path} 8M && qemu-img bitmap --add {path} backup && truncate -s 16M {path}", shell=True, check=True)
            cluster.run_command("image", "import", "--raw", path, "data")
            disks_xml += format_nbd_disk("data", get_domain_directory() + "/vdb.sock", "vdb").replace("type='raw'", "type='qcow2'")
        memory_path = cluster.write_shared_file("memory", os.urandom(4096 if "--bypass-cache" in sys.argv else 10 * MIB))
        outer_xml = format_command_line("-device", f"loader,file={memory_path},addr={4 * MIB},force-raw=on")
        host.run_virsh("define", cluster.write_domain("vm", disks_xml, outer_xml), check=True)
        host.run_virsh("start", "vm", check=True)
        assert cluster.get_guest_state("vm") == "writing"
        host.run_virsh("destroy", "vm", check=True)
        if has_trigger("--clock"):
            set_clock_offset(leader_pid, 3600)
        host.run_virsh("start", "vm", check=True)
        assert cluster.get_guest_state("vm") == "writing"
        if has_trigger("--clock"):
            set_clock_offset(leader_pid, 0)
        options = ["--bypass-cache"] * has_trigger("--bypass-cache")
        host.run_virsh("managedsave", "vm", *options, check=True)
        if has_trigger("--host-clock"):
            set_clock_offset(host.agent.pid, 3600)
        status, output = host.run_virsh("start", "vm", *options)
        print(f"virsh start: exit status {status} {output[-280:]}")
        return status or cluster.get_guest_state("vm") != "writing"


run_main(main)
