#!/usr/bin/python3
"""A Go program that closes an image after its client has expired stays a user of it for ever, although every Close succeeds.

Steps: with a lease_time and an idle_fence_timeout of 3 s, a program opens an image read-only, and a shared image for writing. It is paused
until it is fenced. Its first call afterwards is Client.Close, and it exits. Run 'image delete' on both.
Expected: both are deleted without --force. --control reads both images before the Close.
"""
import signal
import time
from pathlib import Path

from cluster import MIB, Cluster, wait_until
from go_client import dial_host, run_main

NAMES = ("base", "shared")


def shorten_timeouts(cluster: Cluster) -> None:
    path = Path(cluster.nodes["server0"]["argv"][-1])
    path.write_text(path.read_text().replace("lease_time = '10s'", "lease_time = '3s'").replace("idle_fence_timeout = '2m0s'", "idle_fence_timeout = '3s'"))
    cluster.stop_node("server0", signal.SIGTERM)
    cluster.start_node("server0")
    assert cluster.wait_for_health()


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--unit-size=1GiB", "--hosts=1") as cluster:
        shorten_timeouts(cluster)
        program = dial_host(cluster, "host0")
        for name in NAMES:
            program.require("create", name=name, length=MIB, shared=name == "shared")
            program.require("open", name, name, ReadOnly=name == "base")
            program.require("read", name, length=512)
        program.process.send_signal(signal.SIGSTOP)
        assert wait_until(lambda: "silent for" in cluster.run_command("events"), 60)
        time.sleep(6)  # The deletion of the client follows its fence.
        if is_control:
            program.process.send_signal(signal.SIGCONT)
            for name in NAMES:
                program.require("read", name, length=512)
        program.send("close_client")
        program.process.send_signal(signal.SIGCONT)
        reply = program.receive()
        assert reply.error == "ok", reply
        program.kill()
        outputs = [cluster.run_command("image", "delete", name, check=False).strip() for name in NAMES]
        print(f"Client.Close: {reply}; image delete: {outputs}")
        return any(outputs)


run_main(main)
