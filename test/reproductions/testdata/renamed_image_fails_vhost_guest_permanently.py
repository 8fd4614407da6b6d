#!/usr/bin/python3
"""A read-only vhost-user disk fails permanently if its image has another name while the agent restarts.

1. A Linux guest reads a read-only vhost-user disk. Run 'image rename disk other --force'. The guest still reads.
2. Restart the agent. After 4 s, rename the image back.

Expected, as over NBD: the guest reads again. With --control, the image has its name back before the restart.
"""
import signal
import time

from guests import IS_CONTROL, GuestCluster, Machine, format_vhost_disk, run_main


def is_reproduced():
    with GuestCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "disk", "--size=64MiB")
        guest = Machine(cluster, format_vhost_disk(cluster.attach_image("host0", "disk", "--read-only")))

        def read_block():
            guest.start_script("echo 3 > /proc/sys/vm/drop_caches; dd if=/dev/vda of=/dev/null bs=4096 count=1")
            status, output = guest.wait_for_script(60)
            print("read:", output.splitlines()[0])
            return status == 0

        cluster.run_command("image", "rename", "disk", "other", "--force")
        assert read_block()
        if IS_CONTROL:
            cluster.run_command("image", "rename", "other", "disk", "--force")
        cluster.restart_node("host0", signal.SIGTERM)
        time.sleep(4)
        if not IS_CONTROL:
            cluster.run_command("image", "rename", "other", "disk", "--force")
        time.sleep(15)
        print(cluster.read_log("host0"))
        return not read_block()


run_main(is_reproduced)
