#!/usr/bin/python3
"""A host that reads holes of a shared image never returns a recalled layout, so another host's write waits for a lease, and the reader is fenced.

Steps: on host0, fio reads a sparse shared image on four connections, each with 256 requests in flight. A guest on host1 writes a block that it has read. There is no fault.
Expected: each of three such writes is saved within 2 s, and nobody is fenced. --control saves data in the image first, so that a unit confirms the holes.
"""
import subprocess
import time

import nbd
from cluster import Cluster, write_with_timeout
from go_client import run_main


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=256MiB") as cluster:
        durations = []
        for index in range(3):
            name = f"shared{index}"
            cluster.run_command("image", "create", name, "--size=64MiB", "--shared")
            writer = cluster.connect_export("host1", name)
            if is_control:
                writer.pwrite(b"s" * 4096, 0, nbd.CMD_FLAG_FUA)
            reader = subprocess.Popen(["fio", "--name=scan", "--thread", "--numjobs=4", "--ioengine=nbd", "--rw=read", "--time_based", "--runtime=60", "--iodepth=256",
                                       f"--uri=nbd+unix:///{name}?socket={cluster.nodes['host0']['nbd_socket']}"], stdout=subprocess.DEVNULL)
            cluster.children.append(reader)
            time.sleep(1)
            if reader.poll() is not None:
                raise RuntimeError(f"fio has exited with {reader.returncode}")
            start_time = time.monotonic()
            result = write_with_timeout(writer, b"x" * 4096, 0, 30, nbd.CMD_FLAG_FUA)
            durations.append(time.monotonic() - start_time)
            print(f"write on host1: {result} after {durations[-1]:.2f} s")
            reader.kill()
        fences = [line for line in cluster.run_command("events").splitlines() if "fence" in line]
        print("fences:", fences)
        return max(durations) > 2 or bool(fences)


run_main(reproduce_fault)
