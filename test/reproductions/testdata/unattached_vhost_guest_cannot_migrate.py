#!/usr/bin/python3
"""A guest whose only vhost-user disk is shared cannot migrate.

Expected: its destination starts. --control uses an image without --shared.
"""
from guests import IS_CONTROL, GuestCluster, Machine, format_vhost_disk, run_main


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "disk", "--size=64MiB", *([] if IS_CONTROL else ["--shared"]))
        Machine(cluster, format_vhost_disk(cluster.attach_image("host0", "disk")))
        try:
            Machine(cluster, format_vhost_disk(cluster.attach_image("host1", "disk")), is_incoming=True)
        except EOFError as error:
            print("the destination has been refused:", error)
            return True
        return False


run_main(is_reproduced)
