#!/usr/bin/python3
"""The agent and 'keep-connections' are killed together while a vhost-user guest is paused, and its disk stalls.

1. The guest is paused. Both processes are killed, and the agent is started.
2. The guest resumes and writes. The agent is restarted again, and the guest writes.

Expected: both writes complete. --control kills only the agent. With --twice, step 2 kills both processes too. --maxmem allows memory hot-plug.
"""
import glob
import os
import signal
import sys
import time

from guests import IS_CONTROL, MEMORY_SIZE, GuestCluster, Machine, format_vhost_disk, run_main


def list_keeper_ids(process_id):
    candidates = [int(path.split("/")[2]) for path in glob.glob("/proc/[0-9]*/stat") if read_parent_id(path) == process_id]
    return [candidate for candidate in candidates if b"keep-connections" in open(f"/proc/{candidate}/cmdline", "rb").read()]


def read_parent_id(path):
    try:
        return int(open(path).read().rsplit(")", 1)[1].split()[1])
    except OSError:
        return None


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        for image in ("disk", "other"):
            cluster.run_command("image", "create", image, "--size=64MiB")
        memory_arguments = ["-m", f"{MEMORY_SIZE},slots=1,maxmem=1G"] if "--maxmem" in sys.argv else []
        guest = Machine(cluster, [*memory_arguments, *format_vhost_disk(cluster.attach_image("host0", "disk"))])
        write_script = "dd if=/dev/urandom of=/dev/vda bs=4k count=1 oflag=direct conv=fsync"
        guest.run_script(write_script)
        guest.execute_command("stop")
        time.sleep(1)
        (keeper_id,) = list_keeper_ids(cluster.nodes["host0"]["pid"])
        cluster.stop_node("host0")
        if not IS_CONTROL:
            os.kill(keeper_id, signal.SIGKILL)
        time.sleep(1)
        cluster.start_node("host0")
        time.sleep(4)
        guest.execute_command("cont")
        try:
            guest.run_script(write_script, 30)
            print("the write after the first restart completed")
            keeper_ids = list_keeper_ids(cluster.nodes["host0"]["pid"]) if "--twice" in sys.argv and not IS_CONTROL else []
            cluster.stop_node("host0", signal.SIGTERM)
            for keeper_id in keeper_ids:
                os.kill(keeper_id, signal.SIGKILL)
            cluster.start_node("host0")
            guest.run_script(write_script, 40)
        except TimeoutError:
            print("the write hangs; cluster healthy:", cluster.wait_for_health(5))
            return True
        return False


run_main(is_reproduced)
