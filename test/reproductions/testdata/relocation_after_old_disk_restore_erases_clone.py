#!/usr/bin/python3
"""After a restore with an old disk that precedes the snapshot of a clone, a relocation of that clone erases the writes that it has saved since.

1. "template" has data on unit0, whose disk is copied. It then gets a snapshot, and "vm" is cloned from that.
2. The servers are lost, unit0 returns on the copy, and the metadata is restored with --old-replica and --accept-data-loss.
3. The guest of "vm" saves an overwrite, and reads the whole image. 'image relocate' moves "vm" to unit1, and it is read again.

Expected: the relocation changes no data, and 'check' passes. --control copies the disk after the snapshot.
"""
import os
import signal
import subprocess

import nbd
from deployment import Deployment
from cluster import MIB, read_with_timeout, write_with_timeout
from load import run_main


def save_data(cluster: Deployment, image: str, data: bytes, offset: int) -> str:
    handle = cluster.connect_export("host0", image)
    result = write_with_timeout(handle, data, offset, 30, nbd.CMD_FLAG_FUA)
    handle.shutdown()
    return result


def copy_disk(cluster: Deployment, name: str) -> None:
    path = cluster.nodes[name]["data_directory"]
    cluster.signal_node(name, signal.SIGSTOP)
    subprocess.run(["cp", "-a", path, path + ".old"], check=True)
    cluster.signal_node(name, signal.SIGCONT)


def restore_from_copy(cluster: Deployment, name: str) -> None:
    path = cluster.nodes[name]["data_directory"]
    cluster.destroy_servers()
    cluster.stop_node(name)
    cluster.erase_directories(name)
    os.rename(path + ".old", path)
    cluster.start_listening_unit(name)
    status, output = cluster.restore_metadata(f"--old-replica={name}", "--accept-data-loss")
    print(output)
    assert status == 0 and cluster.wait_for_health()


def read_image(cluster: Deployment, image: str) -> list[bytes | str]:
    """Return the first byte of each MiB, or the error of its read."""
    handle = cluster.connect_export("host1", image + "//readonly")
    results = [read_with_timeout(handle, MIB, offset, 30) for offset in range(0, 4 * MIB, MIB)]
    handle.shutdown()
    return [data[:1] if data else result for result, data in results]


def is_reproduced(is_control: bool) -> bool:
    with Deployment(replica_counts=(1, 1), unit_size="128MiB") as cluster:
        for name in ("other", "template"):
            cluster.run_command("image", "create", name, "--size=4MiB", "--extent-size=1MiB")
            cluster.run_command("image", "relocate", name, "--to=unit0")
        assert save_data(cluster, "template", b"T" * 4 * MIB, 0) == "ok"
        if not is_control:
            copy_disk(cluster, "unit0a")
        cluster.run_command("snapshot", "create", "template@base")
        if is_control:
            copy_disk(cluster, "unit0a")
        cluster.run_command("image", "clone", "template@base", "vm")
        assert save_data(cluster, "other", b"O" * MIB, 0) == "ok"
        restore_from_copy(cluster, "unit0a")

        assert save_data(cluster, "vm", b"A" * MIB, 0) == "ok"
        expected_data = read_image(cluster, "vm")
        print("before the relocation:", expected_data, cluster.try_command("check"))
        print("image relocate:", cluster.try_command("image", "relocate", "vm", "--to=unit1"))
        data, (check_status, check_output) = read_image(cluster, "vm"), cluster.try_command("check")
        print("after the relocation:", data, check_output, cluster.summarize_status())
        return data != expected_data or data[0] != b"A" or check_status != 0


run_main(is_reproduced)
