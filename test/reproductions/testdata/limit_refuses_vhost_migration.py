#!/usr/bin/python3
"""A vhost-user guest that writes beyond its image's limit cannot migrate: the destination's QEMU exits after four attempts of 10 s.

Steps: limit an image to 256 KiB of writes per second. A Linux guest writes 128 MiB through its page cache, and reads a block meanwhile,
which overtakes the waiting writes. Start the destination of a migration on another host.
Expected: the destination starts, and the migration completes. --control sets no limit.
"""
from guests import IS_CONTROL, GuestCluster, Machine, format_vhost_disk, run_main

WORKLOAD = """dd if=/dev/zero of=/dev/vda bs=1M count=128 conv=fsync > /dev/null 2>&1 &
until [ "$(awk '{print $2}' /sys/block/vda/inflight)" -ge 64 ] || ! kill -0 $! 2> /dev/null; do sleep 0.02; done
dd if=/dev/vda of=/dev/null bs=4k skip=60000 count=1 iflag=direct 2> /dev/null
cat /sys/block/vda/inflight"""


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "2") as cluster:
        cluster.run_command("image", "create", "vm1", "--size", "256MiB")
        if not IS_CONTROL:
            cluster.run_command("image", "limit", "vm1", "--write-bytes-sec", "256KiB")
        source = Machine(cluster, format_vhost_disk(cluster.attach_image("host0", "vm1")))
        print("reads and writes in flight:", source.run_script(WORKLOAD))
        try:
            destination = Machine(cluster, format_vhost_disk(cluster.attach_image("host1", "vm1")), is_incoming=True)
        except EOFError as error:
            print(str(error).strip(), cluster.read_log("host1", 1), sep="\n")
            return True
        source.start_migration(destination, 8 << 30)
        status = source.finish_migration(destination)
        print("migration:", status)
        return status != "completed"


run_main(is_reproduced)
