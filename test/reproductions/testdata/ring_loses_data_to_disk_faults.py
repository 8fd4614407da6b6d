#!/usr/bin/python3
"""Faults of one replica's disk make a unit with the ring engine lose saved data, or keep it from starting.

Steps: a guest writes, discards and flushes without a pause. In each round, one replica gets the next of FAULTS, with seeded details.
Expected: the unit becomes healthy after each, and every block has its last data; with --mirrored also after a failover.
--mixed gives the second replica the log engine. --xfs selects the file system. --seed=N and --rounds=N vary the run, and --faults=A,B selects faults.
"""
import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from faulty_disk import FaultyDisk, run_with_disks

import nbd
from cluster import MIB, Cluster, wait_until
from store_files import BLOCK_SIZE, RING_TABLES, SECTOR_SIZE, get_store_path, read_stored_blocks, write_file_range

OPTIONS = dict(word.partition("=")[::2] for word in sys.argv[2:])
IS_MIRRORED = "--mirrored" in OPTIONS or "--mixed" in OPTIONS
NODE, IMAGE_SIZE = "unit0a" if IS_MIRRORED else "unit0", 96 * MIB
METADATA_FILES = (*RING_TABLES, "directory-0", "directory-1", "checkpoint-0", "checkpoint-1", "checkpoint-2")


class Guest:
    """A writer in its own thread. content has each completed change."""

    def __init__(self, handle: nbd.NBD, generator: random.Random) -> None:
        self.handle, self.generator, self.content, self.errors = handle, generator, bytearray(IMAGE_SIZE), []

    def change_range(self) -> None:
        length = self.generator.choice((SECTOR_SIZE, BLOCK_SIZE, BLOCK_SIZE, 16 * BLOCK_SIZE, MIB))
        offset = self.generator.randrange(0, IMAGE_SIZE - length, min(length, BLOCK_SIZE))
        data = bytes(length) if self.generator.random() < 0.1 else self.generator.randbytes(length)
        while True:
            try:
                self.handle.pwrite(data, offset) if any(data[:64]) else self.handle.zero(length, offset)
                if self.generator.random() < 0.2:
                    self.handle.flush()
                self.content[offset:offset + length] = data
                return
            except nbd.Error as error:
                if error.errno != "ENOSPC":
                    self.errors.append(f"{length} bytes at {offset}: {error}")
                    return
                time.sleep(0.1)

    @contextlib.contextmanager
    def keep_writing(self):
        stop_event = threading.Event()

        def write_until_stopped() -> None:
            while not stop_event.is_set():
                self.change_range()
            self.handle.flush()

        thread = threading.Thread(target=write_until_stopped, daemon=True)
        thread.start()
        yield
        stop_event.set()
        thread.join(90)
        if thread.is_alive():
            self.errors.append("a request has taken 90 s")

    def verify_content(self) -> None:
        for offset in range(0, IMAGE_SIZE, MIB):
            try:
                if self.handle.pread(MIB, offset) != self.content[offset:offset + MIB]:
                    self.errors.append(f"wrong data in the MiB at {offset}")
            except nbd.Error as error:
                self.errors.append(f"read of the MiB at {offset}: {error}")


class Faults:
    """Each public method injects one fault into NODE while the guest writes, and leaves that node running."""

    def __init__(self, cluster: Cluster, disk: FaultyDisk, generator: random.Random) -> None:
        self.cluster, self.disk, self.generator, self.node = cluster, disk, generator, cluster.nodes[NODE]

    def _cut_power(self) -> None:
        self.disk.call_server("configure", remaining_request_count=self.generator.randrange(60))
        wait_until(lambda: not self.disk.call_server("get_attribute", name="is_powered"), 3)
        self.disk.cut_power()
        self.cluster.stop_node(NODE)
        self.disk.restore_power(self.generator.randrange(1 << 30))
        shutil.rmtree(self.node["runtime_directory"], ignore_errors=True)

    def _stop_replica(self) -> None:
        if self.generator.random() < 0.5:
            self._cut_power()
        else:
            self.cluster.stop_node(NODE, self.generator.choice((signal.SIGKILL, signal.SIGTERM)))

    def _select_files(self) -> list[str]:
        """The loss of both directories during a sweep, and that of data, need a mirror."""
        while True:
            names = self.generator.sample(METADATA_FILES + ("ring", "home-00000") * IS_MIRRORED, 2)
            if IS_MIRRORED or not all(name.startswith("directory") for name in names):
                print("  files:", *names)
                return names

    def lose_power(self) -> None:
        self._cut_power()
        self.cluster.start_node(NODE)

    def lose_power_in_recovery(self) -> None:
        for _ in range(3):
            self.lose_power()

    def lose_writes(self) -> None:
        old_files = {name: read_stored_blocks(get_store_path(self.node, name)) for name in self._select_files()}
        time.sleep(self.generator.uniform(1, 3))
        self._stop_replica()
        for name, old_blocks in old_files.items():
            with get_store_path(self.node, name).open("r+b") as file:
                for offset, block in read_stored_blocks(Path(file.name)).items():
                    if block != old_blocks.get(offset):
                        os.pwrite(file.fileno(), old_blocks.get(offset, bytes(BLOCK_SIZE)), offset)
                os.fsync(file.fileno())
        self.cluster.start_node(NODE)

    def zero_sectors(self) -> None:
        self._stop_replica()
        for path in [get_store_path(self.node, name) for name in self._select_files()]:
            offsets = list(read_stored_blocks(path))
            for offset in self.generator.sample(offsets, min(len(offsets), 30)):
                write_file_range(path, offset, bytes(SECTOR_SIZE))
        self.cluster.start_node(NODE)

    def make_sectors_unreadable(self) -> None:
        self._stop_replica()
        sectors = set()
        for path in [get_store_path(self.node, name) for name in self._select_files()]:
            offsets = list(read_stored_blocks(path))
            sectors |= {self.disk.find_disk_offset(path, offset) // SECTOR_SIZE for offset in self.generator.sample(offsets, min(len(offsets), 5))}
        self.disk.unmount()
        self.disk.call_server("configure", unreadable_sectors=sectors)
        self.disk.mount()
        self.cluster.start_node(NODE)

    def fail_reads(self) -> None:
        """The guest may get errors meanwhile, unless it has a mirror."""
        self.disk.call_server("configure", fails_reads=True)
        time.sleep(self.generator.uniform(0.3, 5))
        self.disk.call_server("configure", fails_reads=False)
        time.sleep(1)
        if not self.cluster.is_node_running(NODE):
            self.cluster.stop_node(NODE)
            self.cluster.start_node(NODE)

    def fill_disk(self) -> None:
        filler_path = Path(self.disk.mount_point, "filler")
        with filler_path.open("wb") as filler:
            for length in (16 * MIB, MIB, BLOCK_SIZE):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, length)
            os.fsync(filler.fileno())
        time.sleep(2)
        self._stop_replica()
        self.cluster.start_node(NODE)
        time.sleep(3)
        filler_path.unlink()

    def copy_store(self) -> None:
        self._stop_replica()
        store_path, copy_path = get_store_path(self.node), Path(self.cluster.directory, "copy")
        subprocess.run(["cp", "-a", "--sparse=always", store_path, copy_path], check=True)
        shutil.rmtree(store_path)
        subprocess.run(["cp", "-a", "--sparse=always", copy_path, store_path], check=True)
        shutil.rmtree(copy_path)
        subprocess.run(["sync", "--file-system", store_path], check=True)
        self.cluster.start_node(NODE)


FAULTS = ["make_sectors_unreadable", "lose_writes", "lose_power_in_recovery", "zero_sectors", "fill_disk", "copy_store", "lose_power"] + ["fail_reads"] * IS_MIRRORED


def restart_peer(cluster: Cluster, engine: str | None = None) -> bool:
    """Restart the second replica; with an engine, on an empty disk."""
    peer = cluster.nodes["unit0b"]
    cluster.stop_node("unit0b", signal.SIGTERM)
    if engine:
        config_path = Path(peer["argv"][-1])
        config_path.write_text(config_path.read_text().replace('store_engine = "ring"', f'store_engine = "{engine}"').replace("store_engine = 'ring'", f"store_engine = '{engine}'"))
        for path in Path(peer["data_directory"]).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    cluster.start_node("unit0b")
    time.sleep(2)
    return cluster.wait_for_health(90)


def run_scenario(cluster: Cluster, disks: dict[str, FaultyDisk]) -> bool:
    seed, fault_names = int(OPTIONS.get("--seed", 1)), OPTIONS["--faults"].split(",") if "--faults" in OPTIONS else FAULTS
    assert cluster.wait_for_health() and ("--mixed" not in OPTIONS or restart_peer(cluster, "log"))
    cluster.run_command("image", "create", "vm", f"--size={IMAGE_SIZE}")
    guest, faults = Guest(cluster.connect_export("host0", "vm"), random.Random(seed)), Faults(cluster, disks[NODE], random.Random(seed))
    with guest.keep_writing():
        assert wait_until(lambda: get_store_path(faults.node, RING_TABLES[0]).exists() and read_stored_blocks(get_store_path(faults.node, RING_TABLES[0])), 120)
    for index in range(int(OPTIONS.get("--rounds", len(fault_names)))):
        print(time.strftime("%T"), fault_names[index % len(fault_names)])
        with guest.keep_writing():
            time.sleep(faults.generator.uniform(0.2, 2))
            getattr(faults, fault_names[index % len(fault_names)])()
            time.sleep(2)
            if not cluster.wait_for_health(90):
                guest.errors.append("the cluster is not healthy after 90 s: " + cluster.run_command("status", check=False))
        if not guest.errors:
            guest.verify_content()
        if not guest.errors and IS_MIRRORED and cluster.find_primary() != NODE:
            assert restart_peer(cluster)
            guest.verify_content()
        if guest.errors:
            print(*guest.errors[:10], cluster.read_log(NODE, 30), cluster.read_log("unit0b", 15) if IS_MIRRORED else "", sep="\n")
            return True
    return False


run_with_disks(Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=512MiB", f"--unit-replicas={1 + IS_MIRRORED}", "--unit-engine=ring"),
               {NODE: (400 * MIB, "xfs" if "--xfs" in OPTIONS else "ext4")}, run_scenario)
