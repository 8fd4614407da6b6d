#!/usr/bin/python3
"""The unanswered requests of an NBD client fail if it shuts its connection down just before an orderly stop of the agent.

Steps: the unit is paused. A tool sends a write, a flush and NBD_CMD_DISC, as nbd_shutdown does. The agent is stopped with SIGTERM.
The unit continues, and the agent starts again.
Expected: both requests succeed. --control sends no NBD_CMD_DISC.
"""
import signal
import time

import nbd
from cluster import Cluster, wait_for_reply
from load import run_main


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--unit-size=256MiB", "--hosts=1") as cluster:
        cluster.run_command("image", "create", "vm1", "--size=8MiB")
        tool = cluster.connect_export("host0", "vm1")
        tool.pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
        cluster.signal_node("unit0", signal.SIGSTOP)
        cookies = [tool.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"b" * 4096)), 0, flags=nbd.CMD_FLAG_FUA), tool.aio_flush()]
        if not is_control:
            tool.aio_disconnect()
        time.sleep(1)  # The agent reads the requests.
        cluster.stop_node("host0", signal.SIGTERM)
        cluster.signal_node("unit0", signal.SIGCONT)
        cluster.start_node("host0")
        results = [wait_for_reply(tool, cookie, 60) for cookie in cookies]
        print("write and flush:", results)
        return results != ["ok", "ok"]


run_main(main)
