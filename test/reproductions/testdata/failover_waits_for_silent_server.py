#!/usr/bin/python3
"""With one server down, a pair does not fail over, although a majority of the servers and an in-sync replica run. Release 0.4.0 did.

1. A guest saves a block on the only pair. A follower is killed.
2. The other followers are restarted, one at a time. The guest saves a block.
3. The primary is killed. The guest saves a block.

Expected: each write is saved within 20 s. --control omits the restarts.
--five-servers has four running servers, which together have every committed entry even after a revert.
--second-pair has two pairs, and kills both replicas of the other pair instead of the restarts.
"""
import signal
import sys
import time

import nbd
from cluster import Cluster, flush_with_timeout, wait_until, write_with_timeout
from load import run_main

SERVER_COUNT = 5 if "--five-servers" in sys.argv else 3
HAS_SECOND_PAIR = "--second-pair" in sys.argv


def save_block(guest: nbd.NBD, timeout_seconds: int) -> bool:
    return write_with_timeout(guest, b"x" * 4096, 0, timeout_seconds) == "ok" and flush_with_timeout(guest, timeout_seconds) == "ok"


def count_running_servers(cluster: Cluster) -> int:
    return sum(line.startswith("server") and line.split()[2] == "up" for line in cluster.run_command("status", check=False).splitlines())


def is_reproduced(is_control: bool) -> bool:
    with Cluster(f"--servers={SERVER_COUNT}", f"--units={1 + HAS_SECOND_PAIR}", "--unit-replicas=2", "--hosts=1", "--unit-size=256MiB") as cluster:
        assert cluster.wait_for_health()
        cluster.run_command("image", "create", "vm", "--size=16MiB")
        cluster.run_command("image", "relocate", "vm", "--to=unit0")
        guest = cluster.connect_export("host0", "vm//guest")
        assert save_block(guest, 60)
        leader = cluster.query_json("status")["leader"]
        primary = next(replica["name"] for unit in cluster.query_json("unit", "list") if unit["name"] == "unit0" for replica in unit["replicas"] if replica["primary"])
        silent_server, *followers = (name for name in cluster.nodes if name.startswith("server") and name != leader)
        time.sleep(1.5)

        cluster.stop_node(silent_server)
        for name in ("unit1a", "unit1b") if HAS_SECOND_PAIR and not is_control else ():
            cluster.stop_node(name)
        for name in () if HAS_SECOND_PAIR or is_control else followers:
            cluster.stop_node(name, signal.SIGTERM)
            cluster.start_node(name)
            time.sleep(2)
            assert wait_until(lambda: count_running_servers(cluster) == SERVER_COUNT - 1, 60)
        assert save_block(guest, 60)

        cluster.stop_node(primary)
        is_saved = save_block(guest, 20)
        print("the write is saved" if is_saved else cluster.run_command("recover", check=False))
        return not is_saved


run_main(is_reproduced)
