#!/usr/bin/python3
"""The current save of a vhost-user guest is refused if its agent died just before it.

Steps: a libvirt domain writes its disk. Its agent is killed, and the domain is saved. The agent starts, and the domain is restored.
Expected: the guest writes again. --control kills the agent after the save has been recorded.
"""
from hypervisors import IS_CONTROL, SHARED_MEMORY_XML, Hypervisors, format_vhost_disk, get_domain_directory, run_main

import signal
import time

from cluster import wait_until


def main():
    with Hypervisors() as cluster:
        host, save_path = cluster.hosts[0], f"{cluster.shared_directory}/save"
        def has_detached(): return "msg=detached" in open(host.log_path).read()
        cluster.import_boot_image("vm1")
        host.run_virsh("create", cluster.write_domain("vm", format_vhost_disk(get_domain_directory() + "/vm1@vhost.sock"), SHARED_MEMORY_XML), check=True)
        assert cluster.get_guest_state("vm") == "writing"
        if not IS_CONTROL:
            host.stop_agent(signal.SIGKILL)
            time.sleep(1)
        host.run_virsh("save", "vm", save_path, check=True, timeout_seconds=40)
        if IS_CONTROL:
            assert wait_until(has_detached, 30)
            host.stop_agent(signal.SIGKILL)
        host.start_agent()
        assert wait_until(has_detached, 30)
        print("virsh restore:", host.run_virsh("restore", save_path))
        state, warnings = cluster.get_guest_state("vm"), [line for line in open(host.log_path) if "WARN" in line]
        print("the guest is", state, *warnings)
        assert state == "writing" or any("allow-restore" in line for line in warnings)
        return state != "writing"


run_main(main)
