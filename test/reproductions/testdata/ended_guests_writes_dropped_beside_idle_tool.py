#!/usr/bin/python3
"""Acknowledged writes of a fenced host are dropped although nobody has taken its image.

1. A process on host0 writes 4 KiB to a new extent, without a flush. Its agent pauses.
2. A tool on host1 opens the image, which fences host0, and neither reads nor writes. The process exits, and the agent resumes.
3. The tool closes the image.

Expected: "A fenced host whose images nobody took resumes with no error and no lost write". --control closes the tool before the agent resumes.
"""
import signal
import subprocess
import sys
import time

from cluster import MIB
from disaster import describe_read
from guests import IS_CONTROL, GuestCluster, run_main

WRITER = """import nbd, sys
handle = nbd.NBD(); handle.connect_uri(sys.argv[1])
handle.pwrite(b"a" * 4096, 0); handle.flush(); handle.pwrite(b"b" * 4096, 32 << 20); print(flush=True); input()"""


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "disk", "--size=64MiB")
        writer = subprocess.Popen([sys.executable, "-c", WRITER, cluster.format_url("host0", "disk//guest")], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        cluster.children.append(writer)
        assert writer.stdout.readline()
        cluster.signal_node("host0", signal.SIGSTOP)
        tool = cluster.connect_export("host1", "disk")
        writer.kill()
        writer.wait()
        if IS_CONTROL:
            tool.shutdown()
            time.sleep(1)
        cluster.signal_node("host0", signal.SIGCONT)
        time.sleep(5)
        if not IS_CONTROL:
            tool.shutdown()
        time.sleep(2)
        result = describe_read("ok", cluster.connect_export("host1", "disk//readonly").pread(4096, 32 * MIB), b"b" * 4096)
        print("the acknowledged write:", result, "\n" + cluster.read_log("host0", 3))
        return result != "correct"


run_main(is_reproduced)
