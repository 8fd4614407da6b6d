#!/usr/bin/python3
"""A unit of release 0.4.0 whose quota is exhausted does not start after its upgrade.

Steps: release 0.4.0 saves a block on an unmirrored unit. The unit is upgraded while each replacement of a file fails with EDQUOT, which strace injects.
Expected: as on a full file system, the unit starts, and reads and overwrites continue. --control injects ENOSPC. --release=PATH names a binary of 0.4.0.
"""
import signal

import cluster as cluster_module
import nbd
from cluster import BINARY, STORE_ENGINE, Cluster, read_with_timeout, wait_until, write_with_timeout
from earlier_release import find_release
from load import run_main
from store_files import BLOCK_SIZE, get_store_path


def main(is_control: bool) -> bool:
    cluster_module.BINARY = find_release("d11f8d10")
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB", f"--unit-engine={STORE_ENGINE or 'log'}") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"a" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
        cluster.stop_node("unit0", signal.SIGTERM)
        cluster.nodes["unit0"]["argv"][0] = BINARY
        injection = f"inject=/^rename:error={'ENOSPC' if is_control else 'EDQUOT'}"
        manifest_path = str(get_store_path(cluster.nodes["unit0"], "store.json"))
        cluster.start_node("unit0", ["strace", "-D", "-f", "-qq", "-o", "/dev/null", "-P", manifest_path, "-e", "trace=/^rename", "-e", injection])
        assert wait_until(lambda: not cluster.is_node_running("unit0") or cluster.read_log("unit0", 0).count("unit is listening") > 1, 60)
        if not cluster.is_node_running("unit0"):
            print(cluster.read_log("unit0", 1))
            return True
        results = [read_with_timeout(guest, BLOCK_SIZE, 0, 30)[0], write_with_timeout(guest, b"b" * BLOCK_SIZE, 0, 30, nbd.CMD_FLAG_FUA)]
        print("read and overwrite:", *results)
        return results != ["ok", "ok"]


run_main(main)
