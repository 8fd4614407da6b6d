#!/usr/bin/python3
"""The current save of an NBD guest is refused permanently, although nothing has written its image since.

1. A first QEMU writes and flushes the image. Its agent is paused.
2. A second QEMU takes the image on another host, does not write it, is saved, and exits.
3. The first agent resumes. Its revoked QEMU attempts a write, which never lands, and exits.

With --move, the first QEMU exits in step 1, and 'image move' runs between the second one's save and its exit.
With --reboot, the only QEMU is saved, its agent stops in order before it exits, and the host reboots.
Expected: the save is restored. --control leaves out the attempted write or the move, or ends the QEMU before its agent.
"""
import signal
import sys
import time
import uuid
from pathlib import Path

from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main, run_shell


class PausedMachine(Machine):
    """A QEMU whose monitor makes the guest's requests."""

    def __init__(self, cluster, host, *arguments):
        self.cluster, self.host = cluster, host
        super().__init__(cluster, [*format_nbd_disk(cluster.attach_image(host, "disk", "--nbd")), "-S", *arguments])

    def wait_for_boot(self, timeout_seconds=60):
        assert wait_until(lambda: self.execute_command("query-status")["status"] != "inmigrate", timeout_seconds)

    def write_pattern(self, pattern):
        for request in (f"write -P {pattern} 0 4k", "flush"):
            self.execute_command("human-monitor-command", {"command-line": f'qemu-io -d /machine/peripheral/device0/virtio-backend "{request}"'})

    def save_memory(self, path):
        self.execute_command("migrate", {"uri": f"exec:cat > {path}"})
        assert wait_until(lambda: self.execute_command("query-migrate")["status"] == "completed", 60)

    def end_process(self):
        self.kill()
        assert wait_until(lambda: f"msg=detached node={self.host} image=disk pid={self.process.pid}" in self.cluster.read_log(self.host, 100), 60)


def start_with_new_boot_id(cluster, host):
    run_shell(f"rm -rf {cluster.nodes[host]['runtime_directory']}/*")
    path = Path(cluster.directory, "boot_id")
    path.write_text(f"{uuid.uuid4()}\n")
    cluster.start_node(host, ["unshare", "--mount", "sh", "-c", f'mount --bind {path} /proc/sys/kernel/random/boot_id && exec "$@"', "sh"])
    assert wait_until(lambda: cluster.read_log(host, 100).count("exporting images") == 2, 60)


def is_reproduced():
    with GuestCluster("--servers=1", "--units=1", "--unit-size=1GiB") as cluster:
        save_path = f"{cluster.directory}/saved"
        cluster.run_command("image", "create", "disk", "--size=64MiB")
        first = PausedMachine(cluster, "host0")
        first.write_pattern(1)
        if "--reboot" in sys.argv:
            first.save_memory(save_path)
            if IS_CONTROL:
                first.end_process()
            cluster.stop_node("host0", signal.SIGTERM)
            first.kill()
            start_with_new_boot_id(cluster, "host0")
        elif "--move" in sys.argv:
            first.end_process()
            time.sleep(1.5)  # The clock in a save has a resolution of 1 s.
            second = PausedMachine(cluster, "host0")
            second.save_memory(save_path)
            if not IS_CONTROL:
                cluster.run_command("image", "move", "disk", "--to", "host1")
            second.end_process()
        else:
            cluster.signal_node("host0", signal.SIGSTOP)
            second = PausedMachine(cluster, "host1")
            second.save_memory(save_path)
            second.end_process()
            cluster.signal_node("host0", signal.SIGCONT)
            time.sleep(2)
            if not IS_CONTROL:
                first.write_pattern(2)
            first.end_process()
        time.sleep(2)
        assert cluster.connect_export("host1", "disk//readonly").pread(4096, 0) == b"\1" * 4096
        try:
            PausedMachine(cluster, "host1", "-incoming", f"exec:cat {save_path}")
        except EOFError as error:
            assert "boot the guest afresh" in str(error), error
            print(error)
            return True
        return False


run_main(is_reproduced)
