#!/usr/bin/python3
"""A vhost-user guest saves other data than its own from a hot-plugged DIMM on a memfd with share=off, if the agent may not read QEMU's mappings.

Steps: the agent runs without CAP_SYS_PTRACE, like the package's. The guest gets that DIMM, and onlines it as movable memory, which Linux
prefers for user pages. It writes a known pattern with O_DIRECT, and flushes.
Expected: the image has the pattern, or the write does not succeed. --control sets share=on.
"""
from pathlib import Path

from cluster import MIB
from guests import IS_CONTROL, MEMORY_SIZE, GuestCluster, Machine, format_vhost_disk, run_main

DATA_SIZE, DIMM_SIZE = 8 * MIB, 128 * MIB


def is_reproduced() -> bool:
    with GuestCluster("--servers=1", "--units=1", "--unit-size=1GiB", "--hosts=1") as cluster:
        cluster.run_command("image", "create", "vm1", f"--size={DATA_SIZE}")
        cluster.stop_node("host0")
        cluster.start_node("host0", ("setpriv", "--bounding-set=-all,+kill", "--inh-caps=-all"))
        arguments = ["-m", f"{MEMORY_SIZE},slots=1,maxmem=1G", *format_vhost_disk(cluster.attach_image("host0", "vm1"))]
        machine = Machine(cluster, arguments, kernel_options="memhp_default_state=online_movable")
        machine.execute_command("object-add", {"qom-type": "memory-backend-memfd", "id": "backend", "size": DIMM_SIZE, "share": IS_CONTROL})
        machine.execute_command("device_add", {"driver": "pc-dimm", "id": "dimm", "memdev": "backend"})
        machine.run_script("until grep -q Movable /proc/buddyinfo; do sleep 0.1; done")
        machine.start_script(f"yes | dd of=/dev/vda bs=1M count={DATA_SIZE // MIB} iflag=fullblock oflag=direct conv=fsync")
        try:
            status, output = machine.wait_for_script(30)
        except TimeoutError:
            assert not IS_CONTROL
            status, output = None, cluster.read_log("host0", 1)
        print(f"dd: exit status {status} {output}")
        machine.kill()
        path = Path(cluster.directory) / "exported.raw"
        cluster.run_command("image", "export", "vm1", str(path), "--allow-writes")
        exported = path.read_bytes()
        print(f"{exported.count(0)} of {DATA_SIZE} bytes are zero")
        return status == 0 and exported != b"y\n" * (DATA_SIZE // 2)


run_main(is_reproduced)
