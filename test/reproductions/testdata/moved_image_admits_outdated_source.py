#!/usr/bin/python3
"""'image move' lets a migration's source write again, although its destination has run the guest.

Steps: a destination takes the image, saves a block and ends. 'image move' without --force names the source's host, and the source writes that block.
Expected: the destination's block is intact. --control leaves out the command.
"""
import nbd
from cluster import Cluster, write_with_timeout
from go_client import run_main


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        source = cluster.connect_export("host0", "vm//guest")
        source.pwrite(b"1" * 4096, 0, nbd.CMD_FLAG_FUA)
        destination = cluster.connect_export("host1", "vm//incoming")
        destination.pwrite(b"2" * 4096, 0, nbd.CMD_FLAG_FUA)
        destination.shutdown()
        if not is_control:
            cluster.run_command("image", "move", "vm", "--to", "host0", check=False)
        result = write_with_timeout(source, b"3" * 4096, 0, 30, nbd.CMD_FLAG_FUA)
        assert result in ("ok", "EPERM"), result
        data = cluster.connect_export("host1", "vm//readonly").pread(4096, 0)
        print("the source's write:", result, "the image holds", bytes(data[:8]))
        return data == b"3" * 4096


run_main(main)
