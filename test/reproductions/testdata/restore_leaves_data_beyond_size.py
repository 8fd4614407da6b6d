#!/usr/bin/python3
"""After a restore, a file that grows shows the data of the lost history instead of zeros.

Steps: an ordinary file of 5,000 bytes and an image of 3 MiB + 512 bytes are written and closed. A backup is taken. Both grow to 8 MiB,
and the new part is written and synced. The servers are lost, and the restore gives both their old sizes. The file then grows by a
write at 8 MiB, and the image by 'image resize'.
Expected: the new parts read as zeros. --control leaves out the writes after the backup.
"""
from cluster import MIB, Cluster
from disaster import SERVERS, destroy_node, keep_reuse_log, restore_backup
from go_client import dial_host, run_main

SIZES = {"file": 5000, "image": 3 * MIB + 512}
GROWN_SIZE = 8 * MIB


def fill_range(cluster, name, start, end, byte):
    host = dial_host(cluster, "host0")
    host.require("open", name, name)
    host.require("write", name, offset=start, data=byte * (end - start))
    host.require("sync", name)
    host.require("close_client")


def main(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=2GiB") as cluster:
        backup_path = f"{cluster.directory}/metadata.backup"
        dial_host(cluster, "host0").require("create", name="file", shared=True)
        cluster.run_command("image", "create", "image", f"--size={SIZES['image']}")
        for name, size in SIZES.items():
            fill_range(cluster, name, 0, size, b"a")
        cluster.run_command("backup", backup_path)
        cluster.run_command("image", "resize", "image", f"--size={GROWN_SIZE}")
        for name, size in SIZES.items() if not is_control else ():
            fill_range(cluster, name, size, GROWN_SIZE, b"b")
        for name in SERVERS:
            destroy_node(cluster, name)
        if not restore_backup(cluster, backup_path) or not cluster.wait_for_health():
            raise RuntimeError("the restore has failed")
        assert all(cluster.query_json("image", "info", name)["size_bytes"] == size for name, size in SIZES.items())
        fill_range(cluster, "file", GROWN_SIZE, GROWN_SIZE + 1, b"c")
        cluster.run_command("image", "resize", "image", f"--size={GROWN_SIZE}")
        stale_byte_count = 0
        for name, size in SIZES.items():
            data = cluster.connect_export("host1", f"{name}//readonly").pread(GROWN_SIZE - size, size)
            print(f"{name}: {len(data) - data.count(0)} bytes beyond the restored size are not zeros")
            stale_byte_count += len(data) - data.count(0)
        return stale_byte_count > 0


keep_reuse_log()
run_main(main)
