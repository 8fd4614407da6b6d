#!/usr/bin/python3
"""After an ordinary partition and the revert of one server's virtual machine, a stale secondary is promoted, and a saved write is lost.

The new leader takes the unbroken inbound connection of the reverted server as proof that no revert has happened.
That connection has no timeout, so it outlasts a partition. No node is frozen, and every other clock runs.

1. server2 runs in QEMU, as a follower. A guest saves a block on the only pair.
2. QEMU takes a snapshot of server2. The other follower and the secondary are cut off, as one machine.
3. The guest overwrites the block and flushes. The partition lasts PARTITION_SECONDS.
4. The leader, the primary and the guest's agent are killed. QEMU reverts server2, and the partition ends.
5. A new guest on another host reads the block.

Expected: the read waits for the primary. It does if server2 wins the election, so the script makes several attempts.
--control does not revert the snapshot.
"""
import re
import socket
import subprocess
import time
from typing import Sequence

from cluster import BINARY, flush_with_timeout, read_with_timeout, wait_until, write_with_timeout
from disaster import describe_read
from lab import WORK
from load import get_peer_name, run_main
from machines import Machines, run_shell

OLD_BLOCK, SAVED_BLOCK = b"first write".ljust(4096, b"."), b"second write".ljust(4096, b".")
VIRTUAL_SERVER, PARTITION_SECONDS, ATTEMPT_COUNT = "server2", 8, 6


class VirtualServerMachines(Machines):
    """VIRTUAL_SERVER runs in QEMU, with all its files in memory."""

    def start_node(self, name: str, command_prefix: Sequence[str] = ()) -> None:
        if name != VIRTUAL_SERVER:
            return super().start_node(name, command_prefix)
        node, root = self.nodes[name], f"{self.directory}/initramfs"
        release = next((WORK / "pkg/usr/lib/modules").iterdir()).name
        dependencies = subprocess.check_output(f"modprobe -d {WORK}/pkg/usr -S {release} --show-depends -a virtio_pci virtio_net", shell=True, text=True)
        run_shell(f"""mkdir -p {root}/bin {root}/modules {root}/proc; cp /usr/bin/busybox {root}/bin; cp {BINARY} {root}/bin/fencefs
            tar -chP {self.directory}/{name} $(ldd {BINARY} 2>/dev/null | grep -o '/[^ ]*') | tar -x -C {root} 2>/dev/null""")
        for index, path in enumerate(dict.fromkeys(re.findall(r"(?m)^insmod (\S+)", dependencies))):
            run_shell(f"xz -dcf {path} > {root}/modules/{index:03}.ko")
        with open(f"{root}/init", "w") as script:
            script.write(f"""#!/bin/busybox sh
                busybox mount -t proc proc /proc; for module in /modules/*; do busybox insmod $module; done
                busybox ip link set lo up; busybox ip link set eth0 up mtu 9000; busybox ip address add {node["address"]}/16 dev eth0
                exec fencefs server --config {node["config"]}""")
        run_shell(f"cd {root}; chmod +x init; find . | cpio --quiet -o -H newc > {root}.cpio; qemu-img create -q -f qcow2 {root}.qcow2 1M")
        self.run_on(name, """ip address flush eth0; ip tuntap add tap0 mode tap; ip link add bridge1 mtu 9000 up type bridge
            ip link set tap0 master bridge1 up mtu 9000; ip link set eth0 master bridge1""")
        node["argv"] = [
            "qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-m", "640", "-nodefaults", "-display", "none", "-no-reboot", "-serial", "stdio",
            "-kernel", str(next((WORK / "kernel612/boot").glob("vmlinuz*"))), "-initrd", f"{root}.cpio",
            "-append", "console=ttyS0 clocksource=hpet tsc=unstable quiet panic=-1 no_timer_check mitigations=off cryptomgr.notests init_on_alloc=0 no5lvl",
            "-drive", f"if=none,file={root}.qcow2", "-monitor", f"unix:{self.directory}/monitor,server,nowait",
            "-netdev", "tap,id=n,ifname=tap0,script=no,downscript=no", "-device", "virtio-net-pci,netdev=n,romfile="]
        super().start_node(name)
        assert wait_until(lambda: "comparing the disk" in self.read_log(name, 100), 180), self.read_log(name, 20)

    def run_monitor_command(self, command: str) -> None:
        with socket.socket(socket.AF_UNIX) as monitor:
            monitor.connect(f"{self.directory}/monitor")
            monitor.sendall(f"{command}\n".encode())
            output = b""
            while output.count(b"(qemu) ") < 2:
                output += monitor.recv(65536)
        assert b"Error" not in output, output


def reads_stale_block(is_control: bool) -> bool:
    with VirtualServerMachines(unit_size="256MiB") as cluster:
        while cluster.find_leader() == VIRTUAL_SERVER:
            cluster.run_monitor_command("stop")
            time.sleep(3)
            cluster.run_monitor_command("cont")
            assert cluster.wait_for_health()
        cluster.run_command("image", "create", "vm", "--size=16MiB")
        guest = cluster.connect_export("host0", "vm//guest")
        assert write_with_timeout(guest, OLD_BLOCK, 0) == flush_with_timeout(guest) == "ok"
        leader, primary = cluster.find_leader(), cluster.find_primary()
        follower = "server1" if leader == "server0" else "server0"
        isolated_names = [follower, get_peer_name(primary)]
        time.sleep(3)

        cluster.run_monitor_command("stop")
        for name in isolated_names:
            cluster.drop_packets(name, [peer for peer in cluster.nodes if peer not in isolated_names])
        cluster.run_monitor_command("savevm snapshot")
        cluster.run_monitor_command("cont")
        assert write_with_timeout(guest, SAVED_BLOCK, 0, 60) == flush_with_timeout(guest, 60) == "ok"
        time.sleep(PARTITION_SECONDS)

        for name in (leader, primary, "host0"):
            cluster.drop_packets(name)
            cluster.stop_node(name)
        cluster.run_monitor_command("stop")
        if not is_control:
            cluster.run_monitor_command("loadvm snapshot")
        cluster.heal_network()
        for name in (leader, primary, "host0"):
            cluster.drop_packets(name)
        cluster.run_monitor_command("cont")

        successor = cluster.connect_export("host1", "vm//guest", 10)
        result = "the open waits" if successor is None else describe_read(*read_with_timeout(successor, 4096, 0, 20), SAVED_BLOCK)
        print("the saved block while the primary is down:", result, flush=True)
        cluster.heal_network()
        return result.startswith(("other data", "zeros"))


run_main(lambda is_control: any(reads_stale_block(is_control) for _ in range(ATTEMPT_COUNT)))
