#!/usr/bin/python3
"""A process that closes an image just before all servers are lost gets ENOENT for its next open after the restore.

Steps: a tool saves a block, and closes the image. The server is destroyed, and restored from the archive. The tool opens the image at once.
Expected: it reads that block. With --control, another process saves the block.
"""
import subprocess

import nbd
from cluster import read_with_timeout, wait_until
from deployment import Deployment
from load import run_main

BLOCK = b"a" * 4096


def main(is_control: bool) -> bool:
    with Deployment(replica_counts=(1,), server_count=1, host_count=1, unit_size="256MiB") as cluster:
        cluster.run_command("image", "create", "vm1", "--size=8MiB")
        if is_control:
            url = f"nbd+unix:///vm1?socket={cluster.nodes['host0']['nbd_socket']}"
            subprocess.run(["qemu-io", "-f", "raw", "-c", f"write -q -P {BLOCK[0]} 0 {len(BLOCK)}", url], check=True)
        else:
            tool = cluster.connect_export("host0", "vm1")
            tool.pwrite(BLOCK, 0, nbd.CMD_FLAG_FUA)
            tool.shutdown()
        assert wait_until(lambda: "msg=detached" in cluster.read_log("host0", 0), 30)
        cluster.destroy_servers()
        status, output = cluster.restore_metadata()
        assert status == 0, output
        try:
            result = read_with_timeout(cluster.connect_export("host0", "vm1", 60), len(BLOCK), 0, 60)
        except nbd.Error as error:
            print("the open fails:", error)
            return True
        return result != ("ok", BLOCK)


run_main(main)
