#!/usr/bin/python3
"""An image that no longer has any data on a dead unit cannot discard or grow, because an earlier discard's record waits for that unit.

1. The image vm has its home and its data on unit0, and its last 4 MiB have spilled to unit1. A backup exists.
2. unit1 dies as the guest discards those 4 MiB. The image then lists only unit0, and its guest is started again on host1.
3. That guest discards data on unit0, and flushes.
Expected: both complete within 30 s, since unit1 stalls only its own files. --control leaves out the backup.
"""
import nbd
from cluster import MIB, Cluster, flush_with_timeout, wait_for_reply, wait_until, write_with_timeout
from go_client import run_main


def reproduce_fault(is_control):
    with Cluster("--units=2", "--hosts=2", "--unit-size=256MiB") as cluster:
        for name in ("filler", "vm"):
            cluster.run_command("image", "create", name, "--size=256MiB")
            cluster.run_command("image", "relocate", name, "--to=unit0")
        guest, filler = cluster.connect_export("host0", "vm"), cluster.connect_export("host1", "filler")
        guest.pwrite(b"x" * 4 * MIB, 0, nbd.CMD_FLAG_FUA)
        filler.zero(240 * MIB, 0, nbd.CMD_FLAG_NO_HOLE)
        filler.shutdown()
        guest.pwrite(b"y" * MIB, 252 * MIB, nbd.CMD_FLAG_FUA)
        print(cluster.run_command("image", "info", "vm"))
        if not is_control:
            cluster.run_command("backup", f"{cluster.directory}/metadata.backup")
        cluster.stop_node("unit1")
        print("first discard:", wait_for_reply(guest, guest.aio_trim(4 * MIB, 252 * MIB), 3))
        cluster.stop_node("host0")
        wait_until(lambda: "out of service" in cluster.run_command("unit", "list"), 30)
        guest = cluster.connect_export("host1", "vm", 60)
        if not guest or write_with_timeout(guest, b"z" * 4096, 0, 30, nbd.CMD_FLAG_FUA) != "ok":
            raise RuntimeError("the guest on host1 cannot write")
        results = [wait_for_reply(guest, guest.aio_trim(2 * MIB, 2 * MIB), 30), flush_with_timeout(guest, 10)]
        print("discard on unit0 and flush:", results, cluster.run_command("image", "info", "vm"))
        return results != ["ok", "ok"]


run_main(reproduce_fault)
