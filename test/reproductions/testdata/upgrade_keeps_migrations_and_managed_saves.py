#!/usr/bin/python3
"""A rolling upgrade from 0.3.0 refuses a live migration or a managed save, or admits an outdated one.

Two libvirt domains, with an NBD and a vhost-user disk, run on two hosts. The first agent, the server and unit, and the second agent are upgraded in turn.
Expected: the domains migrate both ways at each stage. Once the server is upgraded, their managed saves start on both hosts, unless the image was written.
"""
import cluster as cluster_module
import hypervisors
from hypervisors import *

from earlier_release import build_release

UUIDS = {"nbd": DOMAIN_UUID, "vhost": DOMAIN_UUID.replace("1", "9")}


def main():
    new_binary = BINARY
    cluster_module.BINARY = hypervisors.BINARY = build_release("23bc6d2")
    with Hypervisors(2) as cluster:
        first, second = cluster.hosts

        def check_guests():
            for name in UUIDS:
                assert cluster.get_guest_state(name, 60) == "writing", name

        def run_for_each_domain(host, command):
            for name in UUIDS:
                host.run_virsh(command, name, check=True)

        def migrate_domains(source, destination):
            for name in UUIDS:
                status, output = source.migrate_domain(name, destination)
                assert status == 0, output
            check_guests()

        def save_and_start_domains(host):
            run_for_each_domain(host, "managedsave")
            run_for_each_domain(host, "start")
            check_guests()

        def upgrade_host(host):
            with open("packaging/libvirt/hook") as source, open(f"{host.directory}/etc/libvirt/hooks/qemu.d/fencefs", "w") as hook:
                hook.write(source.read().replace("/usr/bin/fencefs", cluster.binary))
            host.restart_agent()
            check_guests()

        nbd_node = f"driver=nbd,node-name=disk,export=nbd,server.type=unix,server.path={get_domain_directory()}/vda.sock,reconnect-delay=600"
        paths = [cluster.write_domain("nbd", "", format_command_line("-blockdev", nbd_node, "-device", "virtio-blk,drive=disk,addr=0x10")),
                 cluster.write_domain("vhost", format_vhost_disk(get_domain_directory(UUIDS["vhost"]) + "/vhost@vhost.sock"), SHARED_MEMORY_XML, UUIDS["vhost"])]
        for name, path in zip(UUIDS, paths):
            cluster.import_boot_image(name)
            for host in cluster.hosts:
                host.run_virsh("define", path, check=True)
        run_for_each_domain(first, "start")
        check_guests()

        print("a new agent under a leader of 0.3.0")
        cluster.binary = cluster_module.BINARY = shutil.copy(new_binary, f"{cluster.directory}/new-fencefs")
        upgrade_host(first)
        migrate_domains(first, second)
        migrate_domains(second, first)

        print("mixed agents at cluster version 6")
        for name, node in cluster.nodes.items():
            if not name.startswith("host"):
                cluster.stop_node(name, signal.SIGTERM)
                node["argv"][0] = cluster.binary
                cluster.start_node(name)
        check_guests()
        for source, destination in ((first, second), (second, first), (first, second)):
            migrate_domains(source, destination)
            save_and_start_domains(destination)
        for host, other in ((second, first), (first, second)):
            host.run_virsh("managedsave", "nbd", check=True)
            other.run_virsh("start", "nbd", "--force-boot", check=True)
            check_guests()
            other.run_virsh("destroy", "nbd", check=True)
            if host.run_virsh("start", "nbd")[0] == 0:
                return True
            host.run_virsh("managedsave-remove", "nbd", check=True)
            other.run_virsh("start", "nbd", check=True)
            check_guests()
        assert cluster.query_json("status")["cluster_version"] == 6

        print("guests that were started under 0.3.0, after a restart of libvirt")
        upgrade_host(second)
        second.libvirtd.terminate()
        second.libvirtd.wait()
        second.prefix = ["nsenter", f"--mount=/proc/{second.agent.pid}/ns/mnt"]
        cluster.children.append(subprocess.Popen([*second.prefix, f"--uts=/proc/{os.getpid()}/ns/uts", "unshare", "--net", "libvirtd"], stdout=second.log, stderr=second.log))
        assert wait_until(lambda: second.run_virsh("domstate", "vhost") == (0, "running"), 60)
        assert wait_until(lambda: cluster.query_json("status")["cluster_version"] == 8, 60)
        save_and_start_domains(second)

        run_for_each_domain(second, "managedsave")
        run_for_each_domain(first, "start")
        check_guests()
        run_for_each_domain(first, "destroy")
        return any(second.run_virsh("start", name)[0] == 0 for name in UUIDS)


run_main(main)
