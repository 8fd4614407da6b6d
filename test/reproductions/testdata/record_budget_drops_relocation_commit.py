#!/usr/bin/python3
"""A relocation is committed although the reuse logs have no budget for its commit record, so a restore misjudges it.

1. A guest saves "a". Take a backup. Relocate the image between two units until the budget ends.
   Repeat that on 6 clusters or more. Continue on each that refuses a commit record, and on the first whose last move has no record.
   A move that only its target has recorded is an abandoned relocation, which restore_maps_abandoned_copy covers.
2. The guest saves "b". With --discard it then discards the image. With --no-overwrite it does nothing.
3. The leader restarts. Another guest fills the image's unit (--discard) or the other one, so that unit zeroes its freed blocks.
4. The servers are lost. Restore the backup without a flag.

Expected: the restore succeeds, and the image reads as before it. --control relocates only twice.
"""
import sys
import time

import nbd
from cluster import MIB, Cluster, write_with_timeout
from disaster import SERVERS, destroy_node, keep_reuse_log, restore_backup
from go_client import run_main

IMAGE_SIZE, MIN_ATTEMPT_COUNT, MAX_ATTEMPT_COUNT = 2 * MIB, 6, 16


def relocate_until_refused(cluster, max_count):
    """Return the index of the unit that has the image, and whether the target has recorded an abandoned move."""
    for index in range(max_count):
        output = cluster.run_command("image", "relocate", "vm", f"--to=unit{(index + 1) % 2}", check=False)
        if "no record to spare" in output:
            print(f"after {index} relocations: {output}")
            return index % 2, f'"unit{index % 2}"' in output
    return max_count % 2, False


def fill_unit(cluster, unit_index):
    guest = cluster.connect_export("host0", f"filler{unit_index}", 60)
    for offset in range(0, 1024 * MIB, 4 * MIB):
        if write_with_timeout(guest, b"f" * 4096, offset, 8, nbd.CMD_FLAG_FUA) != "ok":
            break
    print(cluster.run_command("unit", "list"))


def run_attempt(is_control, has_restored):
    """Return whether the fault reproduces, or None if the attempt ends before the restore."""
    with Cluster("--units=2", "--unit-size=1GiB", "--hosts=2") as cluster:
        backup_path, expected_data = f"{cluster.directory}/metadata.backup", b"a" * IMAGE_SIZE
        for name, size, unit in (("vm", IMAGE_SIZE, "unit0"), ("filler0", "1GiB", "unit0"), ("filler1", "1GiB", "unit1")):
            cluster.run_command("image", "create", name, f"--size={size}")
            cluster.run_command("image", "relocate", name, f"--to={unit}")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(expected_data, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        time.sleep(2)
        cluster.run_command("backup", backup_path)
        unit_index, is_abandoned = relocate_until_refused(cluster, 2 if is_control else 1000)
        leader = cluster.query_json("status")["leader"]
        if (has_restored or is_abandoned) and "cannot record the commit" not in cluster.read_log(leader, 1000):
            return None
        if "--no-overwrite" not in sys.argv:
            guest, expected_data = cluster.connect_export("host0", "vm"), b"b" * IMAGE_SIZE
            guest.pwrite(expected_data, 0, nbd.CMD_FLAG_FUA)
            if "--discard" in sys.argv:
                guest.trim(IMAGE_SIZE, 0)
                guest.flush()
                expected_data = bytes(IMAGE_SIZE)
            assert guest.pread(IMAGE_SIZE, 0) == expected_data
            guest.shutdown()
        cluster.stop_node(leader)
        cluster.start_node(leader)
        fill_unit(cluster, unit_index if "--discard" in sys.argv else 1 - unit_index)
        time.sleep(3)
        for name in SERVERS:
            destroy_node(cluster, name)
        time.sleep(2)
        is_refused = not restore_backup(cluster, backup_path)
        assert not is_refused or restore_backup(cluster, backup_path, "--accept-data-loss")
        data = bytes(cluster.connect_export("host1", "vm", 60).pread(IMAGE_SIZE, 0))
        print(f"refused: {is_refused}; bytes after the restore:", {value: data.count(value) for value in (b"\0", b"a", b"b")})
        return is_refused or data != expected_data


def reproduce_fault(is_control):
    has_restored = False
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        result = run_attempt(is_control, has_restored)
        has_restored = has_restored or result is not None
        if result or has_restored and (is_control or attempt_count >= MIN_ATTEMPT_COUNT):
            return result
    raise RuntimeError(f"the source refused the last move in all {MAX_ATTEMPT_COUNT} attempts")


keep_reuse_log()
run_main(reproduce_fault)
