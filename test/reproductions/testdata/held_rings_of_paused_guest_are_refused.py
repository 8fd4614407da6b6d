#!/usr/bin/python3
"""A paused vhost-user guest is killed after its migration, although the next agent has taken its rings over with the whole dirty log.

1. A libvirt domain is paused while its agent restarts, so QEMU starts its rings again at the reconnection.
2. 'virsh migrate --live' starts. During the transfer, the source's agent restarts in order.
3. The migration succeeds, and the domain is resumed.

Expected: the guest continues on either host. --control leaves out the restart of step 2.
"""
from concurrent.futures import ThreadPoolExecutor

from hypervisors import *


def restart_agent(host):
    """Give the agent CAP_KILL, as the package's service does, and wait until it exports images."""
    def count_starts(): return open(host.log_path).read().count("exporting images")
    assert wait_until(count_starts, 60)
    start_count = count_starts()
    host.stop_agent()
    host.agent = subprocess.Popen([*host.prefix, "setpriv", f"--reuid={AGENT_UID}", f"--regid={AGENT_UID}", "--clear-groups", "--inh-caps=+kill", "--ambient-caps=+kill",
                                   host.cluster.binary, "agent", "--config", f"/etc/fencefs/{host.name}/config.toml"], env=ENVIRONMENT, stdout=host.log, stderr=host.log)
    host.cluster.children.append(host.agent)
    assert wait_until(lambda: count_starts() > start_count, 60)


def main():
    with Hypervisors(host_count=2) as cluster, ThreadPoolExecutor() as executor:
        source, destination = cluster.hosts
        restart_agent(destination)
        cluster.import_boot_image("vm1")
        memory_path = cluster.write_shared_file("memory", os.urandom(8 * MIB))
        outer_xml = SHARED_MEMORY_XML + format_command_line("-device", f"loader,file={memory_path},addr={4 * MIB},force-raw=on")
        source.run_virsh("define", cluster.write_domain("vm", format_vhost_disk(get_domain_directory() + "/vm1@vhost.sock"), outer_xml), check=True)
        source.run_virsh("start", "vm", check=True)
        assert cluster.get_guest_state("vm") == "writing"
        source.stop_agent()
        time.sleep(1)
        source.run_virsh("suspend", "vm", check=True)
        restart_agent(source)
        time.sleep(6)  # QEMU reconnects, and again after 2 s if it had unfinished requests.
        migration = executor.submit(source.migrate_domain, "vm", destination, "--bandwidth", "1")
        assert wait_until(lambda: "Data processed" in source.run_virsh("domjobinfo", "vm")[1], 30)
        time.sleep(1)
        if not IS_CONTROL:
            restart_agent(source)
        assert not migration.done()
        print("virsh migrate:", migration.result())
        for host in (destination, source):
            print("virsh resume:", host.run_virsh("resume", "vm"))
        print("domain states:", [host.run_virsh("domstate", "vm", "--reason")[1] for host in cluster.hosts])
        print(*[line for line in open(destination.log_path) if "WARN" in line])
        return cluster.get_guest_state("vm", 10) != "writing"


run_main(main)
