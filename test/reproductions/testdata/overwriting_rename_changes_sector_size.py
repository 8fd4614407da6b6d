#!/usr/bin/python3
"""The admin API's rename with "overwrite" gives the renamed image the sector size of the image that it replaces, so its guest finds no partition.

Steps: create "new" with the default sector size, and let a vhost-user guest partition it. Create "old" with --sector-size 4096.
Call /v1/image/rename from "new" to "old" with overwrite, and boot a guest from the result.
Expected: that guest sees the same sector size and partition. --control creates "old" with the default sector size.
"""
import json
import os
import subprocess

from guests import IS_CONTROL, GuestCluster, Machine, format_vhost_disk, run_main, wait_until

PARTITION_DISK = r"""printf '\0\0\0\0\203\0\0\0\0\10\0\0\0\40\0\0' | dd of=/dev/vda bs=1 seek=446 conv=fsync 2> /dev/null
printf '\125\252' | dd of=/dev/vda bs=1 seek=510 conv=fsync 2> /dev/null
blockdev --rereadpt /dev/vda
echo saved-data | dd of=/dev/vda1 conv=fsync 2> /dev/null"""
DESCRIBE_DISK = """echo "sectors of $(cat /sys/block/vda/queue/logical_block_size) bytes; partition 1 starts with '$(head -c 10 /dev/vda1 | tr -d '\\0')'" """


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        cluster.run_command("image", "create", "new", "--size", "64MiB")
        cluster.run_command("image", "create", "old", "--size", "64MiB", *([] if IS_CONTROL else ["--sector-size", "4096"]))
        machine = Machine(cluster, format_vhost_disk(cluster.attach_image("host0", "new")))
        machine.run_script(PARTITION_DISK)
        before = machine.run_script(DESCRIBE_DISK)
        machine.kill()
        assert wait_until(lambda: "msg=detached" in cluster.read_log("host0", 100), 60)
        credentials = os.path.join(os.path.dirname(cluster.admin_config), "admin.pem")
        subprocess.run(["curl", "--silent", "--show-error", "--fail-with-body", "--noproxy", "*", "--cacert", credentials, "--cert", credentials, "--data",
                        json.dumps({"name": "new", "new_name": "old", "overwrite": True}), f"https://{cluster.nodes['server0']['admin_address']}/v1/image/rename"], check=True)
        after = Machine(cluster, format_vhost_disk(cluster.attach_image("host0", "old"))).run_script(DESCRIBE_DISK)
        print(f"before the rename: {before}\nafter it: {after}")
        return after != before


run_main(is_reproduced)
