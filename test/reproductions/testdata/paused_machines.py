"""Fixture: QEMU processes without a running guest, whose monitor makes the requests to the NBD disk."""
from cluster import wait_until
from guests import Machine, format_nbd_disk


class PausedMachine(Machine):
    def __init__(self, cluster, host, *arguments, **options):
        self.cluster, self.host = cluster, host
        super().__init__(cluster, [*format_nbd_disk(cluster.attach_image(host, "disk", "--nbd")), "-S", *arguments], **options)

    def wait_for_boot(self, timeout_seconds=60):
        assert wait_until(lambda: self.execute_command("query-status")["status"] != "inmigrate", timeout_seconds)

    def write_pattern(self, pattern):
        for command in ("cont", "stop"):  # A save leaves the disk inactive.
            self.execute_command(command)
        for request in (f"write -P {pattern} 0 4k", "flush"):
            self.execute_command("human-monitor-command", {"command-line": f'qemu-io -d /machine/peripheral/device0/virtio-backend "{request}"'})

    def save_memory(self, path):
        self.execute_command("migrate", {"uri": f"exec:cat > {path}"})
        assert wait_until(lambda: self.execute_command("query-migrate")["status"] == "completed", 60)
        assert wait_until(lambda: self.execute_command("query-status")["status"] == "postmigrate", 60)

    def load_memory(self, path):
        self.execute_command("migrate-incoming", {"uri": f"exec:cat {path}"})
        self.wait_for_boot()

    def end_process(self):
        self.kill()
        assert wait_until(lambda: f"msg=detached node={self.host} image=disk pid={self.process.pid}" in self.cluster.read_log(self.host, 100), 60)
