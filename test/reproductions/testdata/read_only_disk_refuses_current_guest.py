#!/usr/bin/python3
"""A saved guest with a read-only vhost-user disk cannot be restored by any means once that image is imported again with equal bytes.

Steps: a QEMU with a writable and a read-only vhost-user disk is saved. 'image import --overwrite' imports the read-only image's file again.
The restore is tried without and with the writable disk's socket of 'agent attach --incoming'. Expected: one of them restores the guest.
--hot-plug: the disks use NBD, with 'image allow-restore'. After the restore, the read-only one is unplugged, imported again and plugged in. Expected: the plug succeeds.
--control leaves out the second import.
"""
import sys
import time

from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, format_vhost_disk, run_main, run_shell


class RestoredMachine(Machine):
    def wait_for_boot(self, timeout_seconds=60):
        assert wait_until(lambda: self.execute_command("query-status")["status"] != "inmigrate", timeout_seconds)


def is_reproduced():
    with GuestCluster("--servers=1", "--units=1", "--unit-size=1GiB") as cluster:
        is_hot_plug, save_path, image_path = "--hot-plug" in sys.argv, f"{cluster.directory}/saved", f"{cluster.directory}/tools.raw"

        def format_disks(*options):
            if is_hot_plug:
                return [*format_nbd_disk(cluster.attach_image("host0", "disk", "--nbd")), "-blockdev",
                        f"driver=nbd,node-name=tools,read-only=on,server.type=unix,server.path={cluster.attach_image('host0', 'tools', '--nbd', *options)}"]
            return [*format_vhost_disk(cluster.attach_image("host0", "disk", *options[1:])), *format_vhost_disk(cluster.attach_image("host0", "tools", options[0]), 1)]

        def import_again():
            time.sleep(2)
            cluster.run_command("agent", "detach", "tools", "--read-only", *["--nbd"] * is_hot_plug, "--config", cluster.get_agent_config("host0"))
            if not IS_CONTROL:
                cluster.run_command("image", "import", image_path, "tools", "--overwrite")

        run_shell(f"yes tools | head -c 8M > {image_path}")
        cluster.run_command("image", "import", image_path, "tools")
        cluster.run_command("image", "create", "disk", "--size=64MiB")
        guest = Machine(cluster, format_disks("--read-only"))
        guest.set_bandwidth(8 << 30)
        guest.execute_command("migrate", {"uri": f"exec:cat > {save_path}"})
        assert wait_until(lambda: guest.execute_command("query-migrate")["status"] == "completed", 60)
        guest.kill()
        time.sleep(1)
        if is_hot_plug:
            cluster.run_command("image", "allow-restore", "disk")
        else:
            import_again()
        for options in (["--read-only"], ["--read-only", "--incoming"]):
            try:
                guest = RestoredMachine(cluster, [*format_disks(*options), "-incoming", f"exec:cat {save_path}"])
                break
            except (EOFError, RuntimeError, ConnectionError) as error:
                assert not is_hot_plug, error
                print(options, str(error)[-200:], cluster.read_log("host0", 6))
        else:
            return True
        if not is_hot_plug:
            return guest.run_script("head -c 5 /dev/vdb") != "tools"
        guest.run_script("true")
        guest.execute_command("blockdev-del", {"node-name": "tools"})
        import_again()
        server = {"type": "unix", "path": cluster.attach_image("host0", "tools", "--nbd", "--read-only")}
        try:
            guest.execute_command("blockdev-add", {"driver": "nbd", "node-name": "tools", "read-only": True, "server": server})
        except RuntimeError as error:
            print(error)
            return True
        return False


run_main(is_reproduced)
