#!/usr/bin/python3
"""'host evacuate' leaves an image that is open on two other hosts.

Steps: a guest runs on host0, with migration destinations on host1 and host2. host0 is evacuated to both.
Expected: the command succeeds. --control has no destination on host2.
"""
import nbd
from cluster import Cluster
from go_client import run_main


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=3", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "disk0", "--size=1MiB")
        source = cluster.connect_export("host0", "disk0//guest")
        source.pwrite(b"x" * 4096, 0, nbd.CMD_FLAG_FUA)
        destinations = [cluster.connect_export(host, "disk0//incoming") for host in ["host1", "host2"][:1 if is_control else 2]]
        assert all(destinations)
        try:
            print(cluster.run_command("host", "evacuate", "host0", "--to", "host1,host2"))
        except RuntimeError as error:
            print(error)
            assert "disk0" in str(error)
            return True
        return False


run_main(main)
