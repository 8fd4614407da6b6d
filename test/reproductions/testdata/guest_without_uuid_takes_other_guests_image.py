#!/usr/bin/python3
"""A QEMU with -incoming takes the image of another live guest, if neither has -uuid.

Steps: one guest is saved and ends. Another boots on that image, and writes. A QEMU with '-incoming defer' loads the save, and writes.
Expected: the live guest's data is intact. --control gives each guest its own UUID.
"""
from go_client import run_main
from guests import GUEST_UUID, GuestCluster
from paused_machines import PausedMachine


def main(is_control):
    with GuestCluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        save_path = f"{cluster.directory}/save"
        saved_uuid, live_uuid = (GUEST_UUID, GUEST_UUID[:-1] + "2") if is_control else (None, None)
        cluster.run_command("image", "create", "disk", "--size=1MiB")
        saved = PausedMachine(cluster, "host0", uuid=saved_uuid)
        saved.save_memory(save_path)
        saved.end_process()
        PausedMachine(cluster, "host0", uuid=live_uuid).write_pattern(1)
        reader = cluster.connect_export("host0", "disk//readonly")
        assert reader.pread(4096, 0) == b"\1" * 4096
        try:
            restored = PausedMachine(cluster, "host1", is_incoming=True, uuid=saved_uuid)
        except EOFError as error:
            print(error)
            return False
        restored.load_memory(save_path)
        restored.write_pattern(2)
        data = reader.pread(4096, 0)
        print("the live guest's image holds", bytes(data[:8]))
        return data == b"\2" * 4096


run_main(main)
