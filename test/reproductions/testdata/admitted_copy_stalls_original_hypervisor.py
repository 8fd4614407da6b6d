#!/usr/bin/python3
"""A copy of a hypervisor that boots while the original is silent makes the original's guests wait.

Steps: a guest saves a block, and host0 pauses. An agent with host0's name, credentials and records starts with another boot ID and other
network devices. Once it has been admitted, host0 continues and its guest writes.
With --same-address, the network devices are equal, the copy stops first, and the guest has lost its image.
Expected: the write succeeds within 20 s. --control stops the copy first, and never has equal devices.
"""
import shutil
import signal
import sys
import uuid
from pathlib import Path

import nbd
from cluster import Cluster, write_with_timeout
from go_client import run_main


def start_machine(cluster, name, hardware_address):
    """Start the agent name with a new boot ID and one network device."""
    boot_id_path = Path(cluster.directory, name + ".boot_id")
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    cluster.start_node(name, ["unshare", "--mount", "sh", "-ec", f"""mount --bind {boot_id_path} /proc/sys/kernel/random/boot_id
        mount -t tmpfs tmpfs /sys/class/net; mkdir -p /sys/class/net/eth0/device; echo {hardware_address} > /sys/class/net/eth0/address; exec "$@" """, "sh"])


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        has_same_address = "--same-address" in sys.argv and not is_control
        cluster.stop_node("host0", signal.SIGTERM)
        start_machine(cluster, "host0", "02:00:00:00:00:01")
        for name in ("vm", "other"):
            cluster.run_command("image", "create", name, "--size=1MiB")
        guest = cluster.connect_export("host0", "vm//guest", 40)
        guest.pwrite(b"1" * 4096, 0, nbd.CMD_FLAG_FUA)
        cluster.signal_node("host0", signal.SIGSTOP)
        cluster.stop_node("host1", signal.SIGTERM)
        shutil.copytree(cluster.nodes["host0"]["data_directory"], cluster.nodes["host1"]["data_directory"], dirs_exist_ok=True)
        shutil.copy(f"{cluster.directory}/host0/credentials.pem", f"{cluster.directory}/host1/")
        config_path = Path(cluster.nodes["host1"]["config"])
        config_path.write_text(config_path.read_text().replace("name = 'host1'", "name = 'host0'"))
        start_machine(cluster, "host1", "02:00:00:00:00:01" if has_same_address else "02:00:00:00:00:02")
        cluster.connect_export("host1", "other", 40).pwrite(b"x" * 4096, 0, nbd.CMD_FLAG_FUA)
        if is_control or has_same_address:
            cluster.stop_node("host1", signal.SIGTERM)
        cluster.signal_node("host0", signal.SIGCONT)
        result = write_with_timeout(guest, b"2" * 4096, 0, 20, nbd.CMD_FLAG_FUA)
        print("the original's write:", result)
        assert result in ("ok", "EPERM" if has_same_address else "timeout")
        return result != "ok"


run_main(main)
