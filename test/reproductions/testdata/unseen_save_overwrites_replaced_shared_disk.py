#!/usr/bin/python3
"""A guest is restored on a shared disk that has been replaced since its save, if the agent cannot find that save.

Steps: a QEMU is saved and ends. 'image import --overwrite' replaces its shared image. A QEMU with '-incoming defer' loads the save, and writes.
Expected: it is refused, and the new image is intact. --control names the save on QEMU's command line.
"""
import time

from cluster import MIB
from go_client import run_main
from guests import GuestCluster
from paused_machines import PausedMachine


def main(is_control):
    with GuestCluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        save_path, image_path = f"{cluster.directory}/save", f"{cluster.directory}/new.raw"
        cluster.run_command("image", "create", "disk", "--size=1MiB", "--shared")
        machine = PausedMachine(cluster, "host0")
        machine.write_pattern(1)
        machine.save_memory(save_path)
        machine.end_process()
        time.sleep(2)  # A save is dated to within a second.
        with open(image_path, "wb") as image_file:
            image_file.write(b"n" * MIB)
        cluster.run_command("image", "import", image_path, "disk", "--overwrite")
        try:
            restored = PausedMachine(cluster, "host1", "-incoming", f"exec:cat {save_path}") if is_control else PausedMachine(cluster, "host1", is_incoming=True)
        except EOFError as error:
            print(error)
            return False
        if not is_control:
            restored.load_memory(save_path)
        restored.write_pattern(2)
        data = cluster.connect_export("host0", "disk//readonly").pread(4096, 0)
        print("the new image holds", bytes(data[:8]))
        return data == b"\2" * 4096


run_main(main)
