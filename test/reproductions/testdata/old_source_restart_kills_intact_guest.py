#!/usr/bin/python3
"""A paused vhost-user guest with intact memory is killed after its migration, because its source's agent was of 0.3.0~pre1.

1. The source's agent is of 0.3.0~pre1, whose binary FENCEFS_PRE1 may name. A libvirt domain writes, and is paused.
2. 'virsh migrate --live' starts. During the transfer, the agent restarts in order. The rings are stopped, so no dirty page is lost.
3. The migration succeeds, and the domain is resumed.

With --upgraded, the agent is killed and replaced by the tested release before the migration. The guest runs during
'virsh migrate --live --suspend', beside a client with unsynced writes, and the new agent is killed and restarted during the transfer.
With --fence, step 2 runs 'host fence' on the source, and no agent restarts. With --late, the agent is down until the migration has ended.

Expected: the guest continues on either host. --control leaves out the restart or the fence of step 2.
"""
from concurrent.futures import ThreadPoolExecutor

from hypervisors import *

IS_UPGRADED = "--upgraded" in sys.argv


def restart_agent(host, binary, signal_number=signal.SIGTERM):
    """Give the agent CAP_KILL, as the package's service does, and wait until it exports images."""
    def count_starts(): return open(host.log_path).read().count("exporting images")
    assert wait_until(count_starts, 60)
    start_count = count_starts()
    host.stop_agent(signal_number)
    host.agent = subprocess.Popen([*host.prefix, "setpriv", f"--reuid={AGENT_UID}", f"--regid={AGENT_UID}", "--clear-groups", "--inh-caps=+kill", "--ambient-caps=+kill",
                                   binary, "agent", "--config", f"/etc/fencefs/{host.name}/config.toml"], env=ENVIRONMENT, stdout=host.log, stderr=host.log)
    host.cluster.children.append(host.agent)
    assert wait_until(lambda: count_starts() > start_count, 60)


def install_old_release(directory):
    os.mkdir(directory)
    if "FENCEFS_PRE1" in os.environ:
        shutil.copy(os.environ["FENCEFS_PRE1"], f"{directory}/fencefs")
    else:
        subprocess.run(f"git archive 855ef70 | tar -x -C {directory} && go build -C {directory} -trimpath ./cmd/fencefs", shell=True, check=True)
    return f"{directory}/fencefs"


def write_without_sync(cluster, host, image):
    import nbd
    cluster.run_command("image", "create", image, "--size=8MiB")
    handle = nbd.NBD()
    handle.connect_unix(host.directory + host.run_agent_command("attach", image, "--nbd"))
    handle.pwrite(b"x" * 4096, 0)
    return handle


def main():
    with Hypervisors(host_count=2) as cluster, ThreadPoolExecutor() as executor:
        source, destination = cluster.hosts
        old_binary = install_old_release(f"{cluster.directory}/old")
        restart_agent(source, old_binary)
        restart_agent(destination, cluster.binary)
        hook_path = f"{source.directory}/etc/libvirt/hooks/qemu.d/fencefs"
        subprocess.run(["sed", "-i", f"s,{cluster.binary},{old_binary},", hook_path], check=True)
        cluster.import_boot_image("vm1")
        memory_path = cluster.write_shared_file("memory", os.urandom(8 * MIB))
        outer_xml = SHARED_MEMORY_XML + format_command_line("-device", f"loader,file={memory_path},addr={4 * MIB},force-raw=on")
        source.run_virsh("define", cluster.write_domain("vm", format_vhost_disk(get_domain_directory() + "/vm1@vhost.sock"), outer_xml), check=True)
        source.run_virsh("start", "vm", check=True)
        assert cluster.get_guest_state("vm") == "writing"
        if IS_UPGRADED:
            handles = [write_without_sync(cluster, source, "first")]
            restart_agent(source, cluster.binary, signal.SIGKILL)
            assert cluster.get_guest_state("vm") == "writing"
        else:
            source.run_virsh("suspend", "vm", check=True)
        migration = executor.submit(source.migrate_domain, "vm", destination, "--bandwidth", "1", *["--suspend"] * IS_UPGRADED)
        assert wait_until(lambda: "Data processed" in source.run_virsh("domjobinfo", "vm")[1], 30)
        time.sleep(1)
        if IS_CONTROL:
            pass
        elif IS_UPGRADED:
            handles.append(write_without_sync(cluster, source, "second"))
            restart_agent(source, cluster.binary, signal.SIGKILL)
        elif "--fence" in sys.argv:
            cluster.run_command("host", "fence", "host0")
        elif "--late" in sys.argv:
            source.stop_agent()
        else:
            restart_agent(source, old_binary)
        assert not migration.done()
        print("virsh migrate:", migration.result())
        if "--late" in sys.argv and not IS_CONTROL:
            restart_agent(source, old_binary)
        for host in (destination, source):
            print("virsh resume:", host.run_virsh("resume", "vm"))
        print("domain states:", [host.run_virsh("domstate", "vm", "--reason")[1] for host in cluster.hosts])
        print(*[line for line in open(destination.log_path) if "WARN" in line])
        return cluster.get_guest_state("vm", 10) != "writing"


run_main(main)
