#!/usr/bin/python3
"""An orderly restart of the agent drops an NBD connection that its client has half-closed. The image then stays attached to that process.

Steps: a tool writes an image. While its agent is stopped with SIGTERM, it sends a write, a flush and NBD_CMD_DISC, as nbd_shutdown does.
The agent starts again, and the tool's process continues. Open the image as a guest on another host.
Expected: the requests are answered, and the guest can write. --control sends them after the agent's start.
"""
import signal
import time

import nbd
from cluster import Cluster, wait_for_reply, wait_until
from go_client import run_main


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--unit-size=1GiB", "--hosts=2") as cluster:
        cluster.run_command("image", "create", "vm1", "--size=8MiB")
        tool = cluster.connect_export("host0", "vm1")
        tool.pwrite(b"a" * 4096, 0)
        cluster.stop_node("host0", signal.SIGTERM)
        if is_control:
            cluster.start_node("host0")
            tool.flush()
        cookies = [tool.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"b" * 4096)), 0), tool.aio_flush()]
        tool.aio_disconnect()
        if not is_control:
            cluster.start_node("host0")
        results = [wait_for_reply(tool, cookie, 30) for cookie in cookies]
        del tool
        assert wait_until(lambda: cluster.read_log("host0", 1000).count("exporting images") == 2, 30)
        time.sleep(2)
        is_read_only = cluster.connect_export("host1", "vm1//guest").is_read_only()
        print(f"write and flush: {results}; the next guest is read-only: {bool(is_read_only)}")
        return results != ["ok", "ok"] or bool(is_read_only)


run_main(main)
