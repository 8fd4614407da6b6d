#!/usr/bin/python3
"""After the removal of a home unit that runs behind a partition, a host that has cached only holes reads zeros over saved data.

1. The data of the shared image vm has spilled to unit1, because its home, unit0, is nearly full. A guest on host0 has read only a hole.
2. A partition separates host0 and unit0 from all other nodes, as the loss of a rack's uplink does.
3. Give unit0 up. A guest on host1 fills the hole and flushes.
4. The old guest reads that block.
Expected: that fails or waits. With --control, host0 cannot reach unit0 either.
"""
import sys
import traceback

from machines import Machines
import nbd
from cluster import MIB, read_with_timeout, wait_until, write_with_timeout

HOLE_OFFSET = 200 * MIB


def reproduce_fault(is_control):
    with Machines(unit_count=2, host_count=2, unit_size="256MiB") as cluster:
        for name in ("filler", "vm"):
            cluster.run_command("image", "create", name, "--size=256MiB", f"--shared={name == 'vm'}")
            cluster.run_command("image", "relocate", name, "--to=unit0")
        filler = cluster.connect_export("host1", "filler")
        filler.zero(244 * MIB, 0, nbd.CMD_FLAG_NO_HOLE)
        filler.shutdown()
        writer = cluster.connect_export("host1", "vm")
        writer.pwrite(b"x" * 4096, 0, nbd.CMD_FLAG_FUA)
        writer.shutdown()
        old_guest = cluster.connect_export("host0", "vm//first")
        old_guest.pread(4096, HOLE_OFFSET)
        isolated = ["host0", "unit0a", "unit0b"]
        for name in isolated:
            cluster.drop_packets(name, [peer for peer in cluster.nodes if peer not in isolated])
        if is_control:
            cluster.drop_packets("host0")
        if not wait_until(lambda: "out of service" in cluster.run_command("unit", "list"), 60):
            raise RuntimeError("unit0 is still in service after 60 s")
        cluster.run_command("image", "delete", "filler", "--force")
        if not wait_until(lambda: not cluster.run_command("unit", "remove", "unit0", check=False), 60):
            return False
        new_guest = cluster.connect_export("host1", "vm//second", 40)
        status = write_with_timeout(new_guest, b"N" * 4096, HOLE_OFFSET, 30, nbd.CMD_FLAG_FUA) if new_guest else "no handshake"
        print("write of the new guest:", status)
        if status != "ok":
            return False
        status, data = read_with_timeout(old_guest, 4096, HOLE_OFFSET)
        print(f"read of the old guest: {status}, {data and data[:4]!r}")
        return status == "ok"


try:
    sys.exit(int(reproduce_fault("--control" in sys.argv)))
except Exception:
    traceback.print_exc()
    sys.exit(2)
