#!/usr/bin/python3
"""A flipped bit near the end of the only server's log passes as a torn write, which drops commands that had been answered.

Steps: a guest saves a block of a new image. The server is killed, and a bit is flipped in the record of its log that created that image.
--reboot also empties its runtime directory. --control flips no bit.
Expected: the server refuses to start or to lead, or has the image.
"""
import sys
from pathlib import Path

import nbd
from cluster import read_with_timeout
from deployment import Deployment
from load import run_main

IMAGE_NAME, DATA = "image-with-a-unique-name", b"a" * 4096


def main(is_control: bool) -> bool:
    with Deployment(replica_counts=(1,), server_count=1, host_count=1, unit_size="256MiB") as cluster:
        cluster.run_command("image", "create", IMAGE_NAME, "--size=1MiB")
        cluster.connect_export("host0", IMAGE_NAME).pwrite(DATA, 0, nbd.CMD_FLAG_FUA)
        cluster.stop_node("server0")
        log_path = max(Path(cluster.nodes["server0"]["data_directory"], "log").glob("*.log"))
        content = bytearray(log_path.read_bytes())
        content[content.index(IMAGE_NAME.encode())] ^= not is_control
        log_path.write_bytes(content)
        if "--reboot" in sys.argv:
            cluster.erase_directories("server0", ("runtime_directory",))
        cluster.start_node("server0")
        if not cluster.wait_for_health(20):
            print(cluster.try_command("recover")[1], cluster.read_log("server0"))
            assert not is_control
            return False
        if IMAGE_NAME not in [image["name"] for image in cluster.query_json("image", "list")]:
            return True
        return read_with_timeout(cluster.connect_export("host0", IMAGE_NAME + "//readonly"), len(DATA), 0, 30)[1] != DATA


run_main(main)
