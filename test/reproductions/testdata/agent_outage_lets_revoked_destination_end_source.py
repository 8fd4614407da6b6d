#!/usr/bin/python3
"""A libvirt migration to a destination that was revoked during its agent's outage succeeds. That ends the only working copy of the guest.

Steps: with an idle_fence_timeout of 3 s, a guest that keeps writing migrates slowly. The destination's agent is stopped with SIGTERM until
the source's writes have revoked the destination, and is started again. The migration continues.
Expected: the migration fails, and the guest continues at the source. --control pauses and resumes that agent instead.
With --nbd the disk is on NBD instead of vhost-user. A pause had the same effect there, so --control is a second trigger.
"""
import os
import signal
import subprocess
import sys
from pathlib import Path

from hypervisors import (IS_CONTROL, MIB, SHARED_MEMORY_XML, Hypervisors, format_command_line, format_nbd_disk, format_vhost_disk,
                         get_domain_directory, run_main, wait_until)


def shorten_timeouts(cluster: Hypervisors) -> None:
    path = Path(cluster.nodes["server0"]["argv"][-1])
    path.write_text(path.read_text().replace("lease_time = '10s'", "lease_time = '3s'").replace("idle_fence_timeout = '2m0s'", "idle_fence_timeout = '3s'"))
    cluster.stop_node("server0", signal.SIGTERM)
    cluster.start_node("server0")
    assert cluster.wait_for_health()


def main() -> bool:
    with Hypervisors(2) as cluster:
        shorten_timeouts(cluster)
        source, destination = cluster.hosts
        cluster.import_boot_image("vm1")
        filler_path = cluster.write_shared_file("filler", os.urandom(48 * MIB))  # It takes 48 s to migrate.
        loader_xml = format_command_line("-device", f"loader,file={filler_path},addr={2 * MIB},force-raw=on")
        directory = get_domain_directory()
        disk_xml = format_nbd_disk("vm1", f"{directory}/vda.sock") if "--nbd" in sys.argv else format_vhost_disk(f"{directory}/vm1@vhost.sock")
        domain_path = Path(cluster.write_domain("vm", disk_xml, SHARED_MEMORY_XML + loader_xml))
        domain_path.write_text(domain_path.read_text().replace("'MiB'>16<", "'MiB'>64<"))
        source.run_virsh("create", str(domain_path), check=True)
        assert cluster.get_guest_state("vm") == "writing"

        migration = subprocess.Popen([*source.prefix, "virsh", "--connect", source.uri, "migrate", "--live", "--bandwidth", "1", "vm", destination.uri,
                                      f"unix://{cluster.shared_directory}/migration"])
        cluster.children.append(migration)
        assert wait_until(lambda: "Memory remaining" in source.run_virsh("domjobinfo", "vm")[1], 30)
        if IS_CONTROL:
            destination.agent.send_signal(signal.SIGSTOP)
        else:
            destination.stop_agent()
        assert wait_until(lambda: "(barred" in cluster.run_command("image", "info", "vm1"), 30)
        if IS_CONTROL:
            destination.agent.send_signal(signal.SIGCONT)
        else:
            destination.start_agent()
        if "--nbd" not in sys.argv:  # Such a destination is refused at the switchover, and an NBD one when its agent returns.
            source.run_virsh("migrate-setspeed", "vm", "1000", check=True)
        # This agent lacks CAP_KILL, so it asks the operator to end a refused destination.
        assert wait_until(lambda: migration.poll() is not None or "virsh destroy" in Path(destination.log_path).read_text(), 90)
        if migration.poll() is None:
            destination.run_virsh("destroy", "vm")
        migration.wait()
        state = cluster.get_guest_state("vm")
        print(f"virsh migrate: exit status {migration.returncode}; the guest: {state}; on the source: {source.run_virsh('list', '--name')[1]!r}")
        return state != "writing"


run_main(main)
