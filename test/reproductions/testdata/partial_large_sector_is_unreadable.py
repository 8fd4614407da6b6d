#!/usr/bin/python3
"""An image with 4,096-byte sectors can have a size that is no multiple of that. Its guest gets I/O errors for the imported data in the last sector.

Steps: import a file of 8 MiB and 1,536 bytes with --sector-size 4096, and let a vhost-user guest read the whole disk.
Expected: the import is refused, or the guest reads every imported byte. --control imports it with the default sector size.
"""
from pathlib import Path

from cluster import MIB
from guests import IS_CONTROL, GuestCluster, Machine, format_vhost_disk, run_main

FILE_SIZE = 8 * MIB + 1536


def is_reproduced() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        path = Path(cluster.directory) / "disk.raw"
        path.write_bytes(b"A" * FILE_SIZE)
        output = cluster.run_command("image", "import", "--raw", str(path), "vm1", *([] if IS_CONTROL else ["--sector-size", "4096"]), check=False)
        if not cluster.query_json("image", "list"):
            print("the import is refused:", output.strip())
            assert "sector" in output
            return False
        machine = Machine(cluster, format_vhost_disk(cluster.attach_image("host0", "vm1")))
        output = machine.run_script(r"cat /dev/vda | tr -d '\0' | wc -c")
        print(f"the guest has read {output!r}, expected {FILE_SIZE} bytes")
        return output != str(FILE_SIZE)


run_main(is_reproduced)
