#!/usr/bin/python3
"""A restore continues from an old disk whose label has a former cluster.secret, and an image reads a deleted one's data.

Steps: "former" fills most of unit0, and that disk is copied. "former" is deleted, and "vm" gets its blocks. The servers get a new secret.
They are then destroyed, the copy is put back, and the restore runs with --old-replica and --accept-data-loss.
Expected: "vm" reads zeros where the copy has the data of "former", and "kept", which precedes the copy, is intact.

--control keeps the secret. With --upgrade, the copy precedes an upgrade from 0.4.0, whose binary --release=PATH names.
"""
import os
import signal
import subprocess
import sys

import nbd
from deployment import Deployment
import cluster as cluster_module
from cluster import BINARY, MIB, read_with_timeout, wait_until
from earlier_release import find_release, restart_with_binary
from load import run_main

IMAGE_MIB = 40
HAS_UPGRADE = "--upgrade" in sys.argv


def fill_image(cluster: Deployment, name: str, size_mib: int, value: bytes) -> None:
    cluster.run_command("image", "create", name, f"--size={size_mib}MiB")
    handle = cluster.connect_export("host0", name)
    for index in range(size_mib):
        handle.pwrite(value * MIB, index * MIB, nbd.CMD_FLAG_FUA)
    handle.shutdown()
    assert wait_until(lambda: cluster.try_command("image", "relocate", name, "--to=unit0", binary=cluster.binary)[0] == 0, 120)


def replace_secret(cluster: Deployment) -> None:
    for name in cluster.list_nodes("server"):
        cluster.stop_node(name, signal.SIGTERM)
        os.remove(cluster.nodes[name]["data_directory"] + "/cluster-id.v1")
    with open(f"{cluster.directory}/deployment/cluster.secret", "w") as secret_file:
        secret_file.write(os.urandom(26).hex() + "\n")
    cluster.generate_configuration()
    for name in cluster.list_nodes("server"):
        cluster.start_node(name)
    assert cluster.wait_for_health()


def read_values(cluster: Deployment, name: str, size_mib: int) -> set[int]:
    handle, values = cluster.connect_export("host1", name), set()
    for index in range(size_mib):
        result, data = read_with_timeout(handle, MIB, index * MIB, 60)
        assert result == "ok", result
        values.update(data[::4096])
    return values


def is_reproduced(is_control: bool) -> bool:
    cluster_module.BINARY = find_release("d11f8d10") if HAS_UPGRADE else BINARY
    with Deployment(replica_counts=(1, 1), server_count=1, unit_size="64MiB", binary=cluster_module.BINARY) as cluster:
        fill_image(cluster, "kept", 4, b"K")
        fill_image(cluster, "former", IMAGE_MIB, b"F")
        data_directory = cluster.nodes["unit0a"]["data_directory"]
        cluster.stop_node("unit0a", signal.SIGTERM)
        subprocess.run(["cp", "-a", data_directory, data_directory + ".old"], check=True)
        if HAS_UPGRADE:
            cluster_module.BINARY = cluster.binary = BINARY
            restart_with_binary(cluster, BINARY)
            assert cluster.wait_for_health() and wait_until(lambda: cluster.query_json("status")["cluster_version"] >= 8, 60)
        else:
            cluster.start_node("unit0a")
        assert cluster.wait_for_health()
        cluster.run_command("image", "delete", "former", "--force")
        fill_image(cluster, "vm", IMAGE_MIB, b"V")
        if not is_control:
            replace_secret(cluster)
        cluster.stop_node("unit0a")
        cluster.run_command("image", "create", "last", "--size=1MiB")  # Its reply waits for the archive on unit1.
        cluster.destroy_servers()
        cluster.erase_directories("unit0a")
        os.rename(data_directory + ".old", data_directory)
        cluster.start_listening_unit("unit0a")
        status, output = cluster.restore_metadata("--old-replica=unit0a", "--accept-data-loss")
        print(output)
        assert status == 0 and cluster.wait_for_health()
        values, kept_values = read_values(cluster, "vm", IMAGE_MIB), read_values(cluster, "kept", 4)
        print("vm has", bytes(values), "and kept has", bytes(kept_values))
        return ord("F") in values or kept_values != {ord("K")}


run_main(is_reproduced)
