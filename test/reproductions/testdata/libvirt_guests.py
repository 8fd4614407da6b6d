"""Fixture: the Linux guest of guests.py as a domain of the real libvirtd of hypervisors.py."""
import socket
import subprocess

from hypervisors import DOMAIN_UUID, SHARED_MEMORY_XML, Hypervisors
from guests import LAB_DIRECTORY, GuestCluster, LineChannel, Machine, get_max_cpu_count


class LinuxHypervisors(Hypervisors):
    extra_programs, get_initramfs = (), GuestCluster.get_initramfs

    def write_linux_domain(self, devices_xml, outer_xml="", cpu_count=1):
        kernel_path = self.write_shared_file("kernel", next((LAB_DIRECTORY / "kernel612/boot").glob("vmlinuz*")).read_bytes())
        return self.write_shared_file("vm.xml", f"""<domain type='qemu'><name>vm</name><uuid>{DOMAIN_UUID}</uuid><memory unit='MiB'>256</memory>
            <vcpu current='{cpu_count}'>{get_max_cpu_count(cpu_count)}</vcpu>{SHARED_MEMORY_XML}<os><type arch='x86_64' machine='pc'>hvm</type><kernel>{kernel_path}</kernel>
            <initrd>{self.get_initramfs()}</initrd><cmdline>console=ttyS0 loglevel=5 no_timer_check mitigations=off cryptomgr.notests</cmdline></os>
            <features><acpi/></features><devices><serial type='file'><source path='/run/console' append='on'/></serial>
            <serial type='unix'><source mode='bind' path='/run/scripts.sock'/></serial>
            <controller type='usb' model='none'/><memballoon model='none'/>{devices_xml}</devices>{outer_xml}</domain>""")

    def read_guest_file(self, image, name):
        """Return the content of a file in the ext4 file system of image."""
        path = f"{self.directory}/exported.raw"
        self.run_command("image", "export", image, path, "--overwrite", "--allow-writes")
        return subprocess.getoutput(f"debugfs -R 'cat {name}' {path} 2>&1 | tail -n +2").strip()


class GuestShell(Machine):
    """The script channel of the domain on a hypervisor."""

    def __init__(self, hypervisor, is_booting=False):
        self.serial = LineChannel()
        self.serial.socket = socket.socket(socket.AF_UNIX)
        self.serial.socket.connect(f"{hypervisor.directory}/run/scripts.sock")
        if is_booting:
            self.wait_for_boot()
