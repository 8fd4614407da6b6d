#!/usr/bin/python3
"""A reader that has ended while its client had no open keeps refusing 'image rename' and File.Truncate, although its host could answer for it.

Steps: a Go program reads the snapshot vm1@night and the image base. It is killed, and starts again with its Instance, without opening anything.
The operator renames vm1, and a tool shrinks base. An agent's reader that ends during an outage of over idle_fence_timeout leaves the same records.
Expected: both succeed, like 'snapshot delete' and 'image delete'. --control closes the files before the kill.
"""
from cluster import MIB, Cluster, wait_until
from go_client import dial_host, run_main

NAMES = ("vm1@night", "base")


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--unit-size=1GiB", "--hosts=2") as cluster:
        for name in ("vm1", "base"):
            cluster.run_command("image", "create", name, "--size=8MiB")
        cluster.run_command("snapshot", "create", "vm1@night")
        reader = dial_host(cluster, "host0", Instance="backup")
        for name in NAMES:
            reader.require("open", name, name, ReadOnly=True)
            if is_control:
                reader.require("close", name)
        reader.kill()
        dial_host(cluster, "host0", Instance="backup")

        tool, outcomes = dial_host(cluster, "host1"), {}
        tool.require("open", "image", "base")

        def repeat_commands() -> bool:
            if outcomes.get("rename") != "ok":
                output = cluster.run_command("image", "rename", "vm1", "vm2", check=False)
                outcomes["rename"] = output.strip() if "in use" in output else "ok"
            outcomes["truncate"] = str(tool.call("truncate", "image", length=MIB))
            return set(outcomes.values()) == {"ok"}

        has_succeeded = wait_until(repeat_commands, 20)
        print(outcomes)
        return not has_succeeded


run_main(main)
