#!/usr/bin/python3
"""File.Truncate shrinks a shared image under a running guest, although Client.Remove and 'image resize' refuse it as in use.

Steps: a guest on host1 saves data in a --shared image. A Go program on host0 truncates the image to 1 MiB, and grows it to its former size.
Expected: the first truncation fails with ErrInUse, and the guest reads its data. --control creates the image without --shared.
"""
from cluster import MIB, Cluster, read_with_timeout
from go_client import dial_host, run_main

SIZE, OFFSET, DATA = 8 * MIB, 4 * MIB, b"saved data"


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--unit-size=1GiB", "--hosts=2") as cluster:
        cluster.run_command("image", "create", "vm1", f"--size={SIZE}", *([] if is_control else ["--shared"]))
        guest = cluster.connect_export("host1", "vm1//guest")
        guest.pwrite(DATA, OFFSET)
        guest.flush()
        tool = dial_host(cluster, "host0")
        assert tool.call("remove", name="vm1").error == "ErrInUse"
        assert "in use" in cluster.run_command("image", "resize", "vm1", f"--size={MIB}", "--allow-shrink", check=False)
        tool.require("open", "image", "vm1")
        results = []
        for size in (MIB, SIZE):
            reply = tool.call("truncate", "image", length=size)
            results.append(read_with_timeout(guest, len(DATA), OFFSET))
            print(f"Truncate to {size // MIB} MiB: {reply}; the guest reads {results[-1]}")
        return any(result != ("ok", DATA) for result in results)


run_main(main)
