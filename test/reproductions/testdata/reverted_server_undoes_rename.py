#!/usr/bin/python3
"""One reverted server undoes confirmed commands that concern no unit of the cluster's own.

1. A follower stops, and the other is snapshotted with its memory. A host renames a file. With --third-party, a guest instead saves a
   block in a new extent of a third-party unit; with --no-own-unit, that is the only unit. With --image, an image is renamed.
   With --no-witness, the unit is down during the rename, until that has had no reply for 5 s. With --drained as well, two
   drained units run during the rename, and are down during the election.
2. The leader is killed and the snapshot is reverted. The two followers start, and 5 s later the old leader.

Expected: the command has its effect. --control does not revert the snapshot.
"""
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import nfs
from cluster import BINARY, ENVIRONMENT, MIB, flush_with_timeout, read_with_timeout, write_with_timeout
from disaster import describe_read, list_servers_by_role, revert_snapshot, take_snapshot
from guests import IS_CONTROL, GuestCluster, run_main

PORTAL, TARGET_NAME = "127.0.0.1:3260", "iqn.2027-01.test.example:san0"
BLOCK, OFFSET = b"saved".ljust(4096, b"."), 256 * MIB
OP_LOOKUP, OP_PUTROOTFH, OP_RENAME, OP_SAVEFH = 15, 24, 29, 32
USES_THIRD_PARTY = "--third-party" in sys.argv or "--no-own-unit" in sys.argv
DRAINED_UNITS = ["unit1", "unit2"] if "--drained" in sys.argv else []


def run_on_root(session, *operations):
    return session.connection.run_compound(session.encode_sequence(), nfs.pack_words(OP_PUTROOTFH), *operations)[0]


def is_reproduced():
    with GuestCluster(f"--units={1 + len(DRAINED_UNITS)}", "--hosts=2", "--unit-size=1GiB") as cluster, subprocess.Popen(
            [BINARY, "unit", "--standalone", "--dir", f"{cluster.directory}/san0", "--size", "2GiB", "--listen", PORTAL, "--target-name", TARGET_NAME],
            env=ENVIRONMENT, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as target:
        try:
            return run_scenario(cluster)
        finally:
            target.kill()


def run_scenario(cluster):
    for unit in DRAINED_UNITS:
        cluster.run_command("unit", "drain", unit)
    cluster.run_command("image", "create", "vm0", "--size=512MiB")
    if USES_THIRD_PARTY:
        time.sleep(1)
        cluster.run_command("unit", "add", "san0", "--url", f"iscsi://{PORTAL}/{TARGET_NAME}/0")
        cluster.run_command("image", "relocate", "vm0", "--to=san0")
        if "--no-own-unit" in sys.argv:
            cluster.run_command("unit", "drain", "unit0")
            cluster.run_command("unit", "remove", "unit0")
        guest = cluster.connect_export("host0", "vm0")
        assert write_with_timeout(guest, BLOCK, 0) == flush_with_timeout(guest) == "ok"
    else:
        session = nfs.connect_host(cluster, "host0", is_native=False)
        session.open_file(b"old")
    leader, reverted, lagging = list_servers_by_role(cluster)
    cluster.stop_node(lagging)
    take_snapshot(cluster, reverted)
    stopped_units = [cluster.find_primary(0)] if "--no-witness" in sys.argv else []
    for unit in stopped_units:
        cluster.stop_node(unit)
    if USES_THIRD_PARTY:
        assert write_with_timeout(guest, BLOCK, OFFSET) == flush_with_timeout(guest) == "ok"
    elif "--image" in sys.argv:
        cluster.run_command("image", "rename", "vm0", "new")
    else:
        rename = nfs.pack_words(OP_RENAME) + nfs.pack_opaque(b"old") + nfs.pack_opaque(b"new")
        with ThreadPoolExecutor() as executor:
            reply = executor.submit(run_on_root, session, nfs.pack_words(OP_SAVEFH), rename)
            while stopped_units and not wait([reply], timeout=5).done:
                cluster.start_node(stopped_units.pop())
            assert reply.result() == 0
    cluster.stop_node(leader)
    cluster.stop_node(reverted)
    if not IS_CONTROL:
        revert_snapshot(cluster, reverted, includes_memory=True)
    for unit in stopped_units:
        cluster.start_node(unit)
    for unit in DRAINED_UNITS:
        cluster.stop_node(unit)
    cluster.start_node(reverted)
    cluster.start_node(lagging)
    time.sleep(5)
    for name in [*DRAINED_UNITS, leader]:
        cluster.start_node(name)
    if not cluster.wait_for_health(60):
        print(cluster.run_command("recover", check=False))
        return True
    if USES_THIRD_PARTY:
        result = describe_read(*read_with_timeout(cluster.connect_export("host1", "vm0//readonly"), 4096, OFFSET), BLOCK)
        print("the saved block:", result)
        return result != "correct"
    status = run_on_root(nfs.connect_host(cluster, "host1", is_native=False), nfs.pack_words(OP_LOOKUP) + nfs.pack_opaque(b"new"))
    print("the status of the new name's LOOKUP:", status)
    return status != 0


run_main(is_reproduced)
