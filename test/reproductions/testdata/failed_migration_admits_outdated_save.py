#!/usr/bin/python3
"""After one failed migration, an NBD guest's outdated save is restored over its later writes, although the save is unmodified and has its clock.

1. A guest writes pattern 1. The destination of a migration starts on another host, and exits.
2. The guest's memory is saved. It continues, and 3 s later writes and flushes pattern 2.
3. 'image move' takes the image, and the guest exits. The save is restored, and writes pattern 3.

With --fence, step 3 instead pauses the agent, and a QEMU on another host takes the image and exits without a write.
With --first-write, an earlier QEMU has written pattern 1, and the destination exits after step 2.
Expected: the restore is refused. --control leaves out the destination.
"""
import signal
import sys
import time

from guests import IS_CONTROL, GuestCluster, run_main
from paused_machines import PausedMachine


def is_reproduced():
    with GuestCluster("--servers=1", "--units=1", "--unit-size=1GiB") as cluster:
        def read_pattern(): return cluster.connect_export("host1", "disk//readonly").pread(4096, 0)[0]
        save_path, is_first_write = f"{cluster.directory}/saved", "--first-write" in sys.argv
        cluster.run_command("image", "create", "disk", "--size=64MiB")
        guest = PausedMachine(cluster, "host0")
        guest.write_pattern(1)
        if is_first_write:
            guest.end_process()
            guest = PausedMachine(cluster, "host0")
        destination = None if IS_CONTROL else PausedMachine(cluster, "host1", is_incoming=True)
        if destination and not is_first_write:
            destination.end_process()
        time.sleep(2)
        guest.save_memory(save_path)
        time.sleep(3)
        guest.write_pattern(2)
        if destination and is_first_write:
            destination.end_process()
        if "--fence" in sys.argv:
            cluster.signal_node("host0", signal.SIGSTOP)
            PausedMachine(cluster, "host1").end_process()
            cluster.signal_node("host0", signal.SIGCONT)
        else:
            cluster.run_command("image", "move", "disk", "--to", "host1")
        guest.end_process()
        assert read_pattern() == 2
        try:
            restored = PausedMachine(cluster, "host1", "-incoming", f"exec:cat {save_path}")
        except EOFError as error:
            assert "boot the guest afresh" in str(error), error
            print(error)
            return False
        restored.write_pattern(3)
        print("the outdated save is restored, and the image has pattern", read_pattern())
        return read_pattern() == 3


run_main(is_reproduced)
