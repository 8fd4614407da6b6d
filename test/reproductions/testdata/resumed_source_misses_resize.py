#!/usr/bin/python3
"""A vhost-user guest misses a resize during its save, if an earlier migration has failed and its source has resumed.

The destination starts its rings and is killed, with no write. The source resumes. It is saved, the image grows to 128 MiB, and the guest is restored.
Expected: it sees the new size within a minute. --control: no migration.
"""
import time

from cluster import MIB, wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_vhost_disk, run_main

WRITE_SCRIPT = "dd if=/dev/zero of=/dev/vda bs=4096 count=1 oflag=direct 2> /dev/null"


class RestoredMachine(Machine):
    def wait_for_boot(self, timeout_seconds=60):
        assert wait_until(lambda: self.execute_command("query-status")["status"] == "running", timeout_seconds)


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "disk", "--size=64MiB")
        disks, save_path = [format_vhost_disk(cluster.attach_image(host, "disk")) for host in ("host0", "host1")], f"{cluster.directory}/save"
        guest = Machine(cluster, disks[0])
        guest.run_script(WRITE_SCRIPT)
        if not IS_CONTROL:
            destination = Machine(cluster, disks[1], is_incoming=True)
            guest.start_migration(destination, 8 << 30)
            assert guest.finish_migration(destination) == "completed"
            destination.execute_command("cont")
            destination.kill()
            time.sleep(2)
            cluster.run_command("image", "move", "disk", "--to", "host0")
            guest.execute_command("cont")
            guest.run_script(WRITE_SCRIPT)
        guest.set_bandwidth(8 << 30)
        guest.execute_command("migrate", {"uri": f"exec:cat > {save_path}"})
        assert wait_until(lambda: guest.execute_command("query-migrate")["status"] == "completed", 60)
        guest.kill()
        cluster.run_command("image", "resize", "disk", "--size=128MiB")
        guest = RestoredMachine(cluster, [*disks[0], "-incoming", f"exec:cat {save_path}"])
        return not wait_until(lambda: guest.run_script(f"sleep 1; {WRITE_SCRIPT}; blockdev --getsize64 /dev/vda") == str(128 * MIB), 70)


run_main(is_reproduced)
