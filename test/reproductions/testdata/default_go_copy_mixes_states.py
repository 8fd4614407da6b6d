#!/usr/bin/python3
"""A Go program that copies an image beside its running guest, with the default OpenOptions, gets a state that the image never had.

Steps: a guest saves version 1 of two blocks. The program reads the first. The guest saves version 2 of the first, and then of the second. The program reads the second.
Expected: the open or a read fails, as for an NBD tool, or both blocks have one version. --control sets RequireConsistentReads.
"""
import nbd
from cluster import Cluster
from go_client import dial_host, run_main

BLOCK_SIZE = 4096


def save_version(guest: nbd.NBD, version: int) -> None:
    for offset in (0, BLOCK_SIZE):
        guest.pwrite(bytes([version]) * BLOCK_SIZE, offset, nbd.CMD_FLAG_FUA)


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--unit-size=256MiB", "--hosts=2") as cluster:
        cluster.run_command("image", "create", "vm1", "--size=1MiB")
        guest, program = cluster.connect_export("host0", "vm1//guest"), dial_host(cluster, "host1")
        save_version(guest, 1)
        print("Open:", reply := program.call("open", "image", "vm1", RequireConsistentReads=is_control))
        if reply.error == "ErrInUse":
            return False
        first = program.require("read", "image", length=BLOCK_SIZE)
        save_version(guest, 2)
        second = program.call("read", "image", offset=BLOCK_SIZE, length=BLOCK_SIZE)
        print(f"the first block has version {first.data[:1].hex()}; the second: {second}, version {second.data[:1].hex()}")
        return second.error == "ok" and first.data != second.data


run_main(main)
