#!/usr/bin/python3
"""After an agent restart during the libvirt migration of a paused vhost-user guest, 'virsh resume' makes the agent kill its only copy.

Steps: start 'virsh migrate --live --suspend'. The source's agent is killed during the transfer, and starts again after the switchover, or once that has waited for 10 s. Resume the domain.
Expected: "The migration is refused, and the source resumes", or the destination runs. --control leaves out the restart; --running leaves out --suspend.
--keeper also kills the source's 'keep-connections'.
"""
import glob
from concurrent.futures import ThreadPoolExecutor

from hypervisors import *


def restart_agent_as_packaged(host):
    """The package's service gives the agent CAP_KILL."""
    host.stop_agent()
    host.agent = subprocess.Popen([*host.prefix, "setpriv", f"--reuid={AGENT_UID}", f"--regid={AGENT_UID}", "--clear-groups", "--inh-caps=+kill", "--ambient-caps=+kill",
                                   host.cluster.binary, "agent", "--config", f"/etc/fencefs/{host.name}/config.toml"], env=ENVIRONMENT, stdout=host.log, stderr=host.log)
    host.cluster.children.append(host.agent)


def main():
    with Hypervisors(host_count=2) as cluster, ThreadPoolExecutor() as executor:
        source, destination = cluster.hosts
        restart_agent_as_packaged(destination)
        cluster.import_boot_image("vm1")
        memory_path = cluster.write_shared_file("memory", os.urandom(6 * MIB))
        outer_xml = SHARED_MEMORY_XML + format_command_line("-device", f"loader,file={memory_path},addr={4 * MIB},force-raw=on")
        source.run_virsh("define", cluster.write_domain("vm", format_vhost_disk(get_domain_directory() + "/vm1@vhost.sock"), outer_xml), check=True)
        source.run_virsh("start", "vm", check=True)
        assert cluster.get_guest_state("vm") == "writing"
        migration = executor.submit(source.migrate_domain, "vm", destination, "--bandwidth", "1", *["--suspend"] * ("--running" not in sys.argv))
        assert wait_until(lambda: "Data processed" in source.run_virsh("domjobinfo", "vm")[1], 30)
        time.sleep(1)
        if not IS_CONTROL:
            keeper_ids = [int(child) for path in glob.glob(f"/proc/{source.agent.pid}/task/*/children") for child in open(path).read().split()]
            source.stop_agent(signal.SIGKILL)
            if "--keeper" in sys.argv:
                (keeper_id,) = keeper_ids
                os.kill(keeper_id, signal.SIGKILL)

            def is_monitor_blocked(): return not wait_until(executor.submit(source.run_virsh, "domjobinfo", "vm").done, 10)
            assert wait_until(lambda: migration.done() or is_monitor_blocked(), 60)
            source.start_agent()
        print("virsh migrate:", migration.result())
        print("virsh resume:", destination.run_virsh("resume", "vm"))
        print("domain states:", [host.run_virsh("domstate", "vm", "--reason")[1] for host in cluster.hosts])
        print(*[line for line in open(destination.log_path) if "WARN" in line])
        return cluster.get_guest_state("vm", 10) != "writing"


run_main(main)
