#!/usr/bin/python3
"""Upgrades clusters of earlier releases, with two mirrored units on disk, to the given binary, and checks every block.

Steps of each case: guests write, trim, zero, flush, verify and change hosts. A backup is taken. Then every node is upgraded, by mode:
  crash          after SIGKILL of all nodes; the guests reconnect
  reboot         after SIGKILL of all nodes and guests, with empty runtime directories and new boot ids
  servers-first, units-first, agents-first, shuffled    one node at a time, with SIGTERM, waiting for a healthy status
  shuffled-reboots    as shuffled, and each server and replica gets an empty runtime directory and a new boot id
Releases before 0.3.0 have only the first two modes.
Every image is then read through each replica, the servers are destroyed, the old backup is restored, and every image is read again.
Expected: no guest gets an error or wrong data, the cluster version rises, and 'check' passes. After the restore, extents that were
never discarded hold their last data, and other blocks hold that or zeros.

--control starts with the given binary. --release-directory holds prebuilt binaries named fencefs-COMMIT; others are built from the history.
"""
import argparse
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
from cluster import BINARY, KIB, MIB, Cluster, flush_with_timeout, read_with_timeout, wait_for_reply, wait_until, write_with_timeout
from disaster import SERVERS, destroy_node, empty_directories, restore_backup
from earlier_release import build_release
from go_client import run_main

OFFLINE_RELEASES = ["7c75350", "ae63efc", "855ef70"]  # They cannot run beside this release.
RELEASES = [*OFFLINE_RELEASES, "23bc6d2", "d11f8d10"]
ROLE_ORDERS = {"servers-first": ["server", "unit", "host"], "units-first": ["unit", "host", "server"], "agents-first": ["host", "server", "unit"]}
MODES = ["crash", "reboot", *ROLE_ORDERS, "shuffled", "shuffled-reboots"]
SECTOR_SIZE, IMAGE_SIZE, UNDISCARDED_SIZE = 512, 48 * MIB, 16 * MIB
ZERO_SECTOR = bytes(SECTOR_SIZE)
REQUEST_TIMEOUT_SECONDS = 60


def describe_sector(sector):
    return "zeros" if sector == ZERO_SECTOR else "image {!r} offset {} sequence {}".format(*struct.unpack_from("<16sQQ", sector)).replace("\\x00", "")


class VerifyingGuest(threading.Thread):
    """Sends one request at a time, reconnects as QEMU does, and keeps the expected content. It never discards below UNDISCARDED_SIZE."""

    def __init__(self, cluster, image, host, changes_hosts=False, create_flags=()):
        super().__init__(daemon=True)
        self.cluster, self.image, self.host, self.changes_hosts = cluster, image, host, changes_hosts
        self.export_name, self.content, self.unsaved_alternatives, self.failures = image, bytearray(IMAGE_SIZE), [], []
        self.handle, self.is_stopping, self.is_abandoned, self.sequence_number, self.longest_stall = None, False, False, 0, 0
        cluster.run_command("image", "create", image, f"--size={IMAGE_SIZE}", *create_flags)
        for offset in [*range(0, UNDISCARDED_SIZE, 4 * MIB), IMAGE_SIZE - 8 * MIB]:
            self.write_range(offset, 4 * MIB)
        self.flush_writes()
        self.start()

    def send_request(self, submit):
        """Repeat submit(handle) on a new connection until it is answered. Raise OSError if it fails or times out."""
        start_time, result = time.monotonic(), "no connection"
        while not self.is_abandoned and time.monotonic() - start_time < REQUEST_TIMEOUT_SECONDS:
            try:
                self.handle = self.handle or self.cluster.connect_export(self.host, self.export_name, 1)
                if not self.handle:
                    continue
                result = submit(self.handle)
            except nbd.Error as error:
                result = error.string
                time.sleep(0.05)
            if result == "ok":
                self.longest_stall = max(self.longest_stall, time.monotonic() - start_time)
                return
            if self.handle and result != "ESHUTDOWN" and not (self.handle.aio_is_dead() or self.handle.aio_is_closed()):
                break
            self.handle = None
        raise OSError(f"request failed after {time.monotonic() - start_time:.1f} s: {result}")

    def change_range(self, offset, data, submit):
        self.unsaved_alternatives.append((offset, bytes(self.content[offset:offset + len(data)])))
        self.content[offset:offset + len(data)] = data
        self.send_request(submit)

    def write_range(self, offset, length):
        self.sequence_number += 1
        data = b"".join(struct.pack("<16sQQ", self.image.encode(), sector_offset, self.sequence_number) * 16
                        for sector_offset in range(offset, offset + length, SECTOR_SIZE))
        self.change_range(offset, data, lambda handle: write_with_timeout(handle, data, offset, REQUEST_TIMEOUT_SECONDS))

    def clear_range(self, offset, length, method_name):
        self.change_range(offset, bytes(length),
                          lambda handle: wait_for_reply(handle, getattr(handle, method_name)(length, offset), REQUEST_TIMEOUT_SECONDS))

    def flush_writes(self):
        self.send_request(lambda handle: flush_with_timeout(handle, REQUEST_TIMEOUT_SECONDS))
        self.unsaved_alternatives = []

    def verify_range(self, offset, length):
        def submit(handle):
            result, data = read_with_timeout(handle, length, offset, REQUEST_TIMEOUT_SECONDS)
            if result == "ok" and data != self.content[offset:offset + length]:
                return "wrong data: " + self.describe_differences(data, offset)
            return result
        self.send_request(submit)

    def describe_differences(self, data, start_offset=0, is_allowed=lambda offset, sector: False):
        """Return "" if each sector of data is the expected one or satisfies is_allowed."""
        if data == self.content[start_offset:start_offset + len(data)]:
            return ""
        sectors = ((start_offset + index, data[index:index + SECTOR_SIZE]) for index in range(0, len(data), SECTOR_SIZE))
        differences = [(offset, sector) for offset, sector in sectors if sector != self.content[offset:offset + SECTOR_SIZE] and not is_allowed(offset, sector)]
        if not differences:
            return ""
        offset, sector = differences[0]
        return (f"{len(differences)} sectors of {self.image} differ; offset {offset} holds {describe_sector(sector)}, "
                f"expected {describe_sector(self.content[offset:offset + SECTOR_SIZE])}")

    def is_unsaved_alternative(self, offset, sector):
        return any(offset >= start and data[offset - start:offset - start + SECTOR_SIZE] == sector for start, data in self.unsaved_alternatives)

    def send_random_request(self):
        choice, length = random.random(), random.choice([512, 1536, 4 * KIB, 4 * KIB, 16 * KIB, 128 * KIB])
        offset = random.randrange(0, IMAGE_SIZE - length, random.choice([512, 4 * KIB, 4 * KIB]))
        if choice < 0.55:
            self.write_range(offset, length)
        elif choice < 0.82:
            self.verify_range(offset, length)
        elif choice < 0.96:
            self.flush_writes()
        elif choice < 0.99:
            length = random.choice([8 * KIB, MIB, 4 * MIB])
            self.clear_range(random.randrange(UNDISCARDED_SIZE, IMAGE_SIZE, length), length, random.choice(["aio_trim", "aio_zero"]))
        elif self.changes_hosts:
            self.disconnect_export()
            self.host = "host1" if self.host == "host0" else "host0"
            time.sleep(0.3)

    def disconnect_export(self):
        self.flush_writes()
        try:
            self.handle.shutdown()
        except nbd.Error:
            pass  # The agent is restarting.
        self.handle = None

    def run(self):
        try:
            while not self.is_stopping:
                self.send_random_request()
                time.sleep(0.005)
            self.disconnect_export()
        except OSError as error:
            if not self.is_abandoned:
                self.failures.append(f"{time.strftime('%T')} {self.image} on {self.host}: {error}")

    def stop_requests(self):
        self.is_stopping = True
        self.join()


def read_image(cluster, image, host="host1"):
    """Return the content of image, or raise OSError."""
    handle = cluster.connect_export(host, f"{image}//readonly", 30)
    if not handle:
        raise OSError(f"no NBD handshake for {image} after 30 s")
    chunks = []
    for offset in range(0, handle.get_size(), 8 * MIB):
        result, data = read_with_timeout(handle, min(8 * MIB, handle.get_size() - offset), offset, 30)
        if result != "ok":
            raise OSError(f"read of {image} at offset {offset}: {result}")
        chunks.append(data)
    handle.shutdown()
    return b"".join(chunks)


def verify_images(cluster, guests, phase, is_allowed=lambda offset, sector: False):
    differences = [guest.describe_differences(read_image(cluster, guest.image), 0, is_allowed) for guest in guests]
    return [f"{phase}: {difference}" for difference in differences if difference]


def require_health(cluster, phase):
    if not cluster.wait_for_health():
        raise OSError(f"{phase}: not healthy after 60 s: {cluster.run_command('status', check=False)}")


def run_check(cluster, phase):
    """Return the failures of 'fencefs check', which can report transient states for up to 15 s."""
    def is_consistent():
        return subprocess.run([BINARY, "check", "--config", cluster.admin_config], capture_output=True).returncode == 0
    return [] if wait_until(is_consistent, 15) else [f"{phase}: check: {cluster.run_command('check', check=False)}"]


def start_upgraded_node(cluster, name, has_new_boot_id=False):
    prefix = []
    if has_new_boot_id:
        path = Path(cluster.directory, f"{name}.boot_id")
        path.write_text(f"{uuid.uuid4()}\n")
        prefix = ["unshare", "--mount", "sh", "-c", f'mount --bind {path} /proc/sys/kernel/random/boot_id && exec "$@"', "sh"]
    cluster.nodes[name]["argv"][:1] = [*prefix, BINARY]
    cluster.start_node(name)


def upgrade_after_crash(cluster, guests, is_reboot):
    failures = []
    for guest in guests:
        guest.is_abandoned = is_reboot
    for name in cluster.nodes:
        cluster.signal_node(name, signal.SIGKILL)
    for name in cluster.nodes:
        cluster.stop_node(name)
    if is_reboot:
        for guest in guests:
            guest.join()
            guest.handle = None
        for name in cluster.nodes:
            empty_directories(cluster, name, "runtime_directory")
    for name in cluster.nodes:
        start_upgraded_node(cluster, name, has_new_boot_id=is_reboot)
    require_health(cluster, "after the crash")
    for guest in guests if is_reboot else []:
        guest.is_abandoned, guest.export_name = False, f"{guest.image}//rebooted"
        guest.write_range(0, 4 * KIB)  # Takes the image, so the content is final.
        guest.send_request(lambda handle: flush_with_timeout(handle, REQUEST_TIMEOUT_SECONDS))
        data = read_image(cluster, guest.image)
        failures += filter(None, [guest.describe_differences(data, 0, guest.is_unsaved_alternative)])
        guest.content[:] = data
        guest.disconnect_export()
    return failures


def upgrade_one_at_a_time(cluster, mode):
    names = random.sample(list(cluster.nodes), len(cluster.nodes))
    if mode in ROLE_ORDERS:
        names = [name for role in ROLE_ORDERS[mode] for name in names if name.startswith(role)]
    print("order:", *names)
    for name in names:
        print(time.strftime("%T"), "upgrading", name)
        cluster.stop_node(name, signal.SIGTERM)
        is_reboot = mode == "shuffled-reboots" and not name.startswith("host")
        if is_reboot:
            empty_directories(cluster, name, "runtime_directory")
        time.sleep(0.3)
        start_upgraded_node(cluster, name, has_new_boot_id=is_reboot)
        time.sleep(1.5)
        require_health(cluster, f"after the upgrade of {name}")


def verify_through_each_replica(cluster, guests):
    failures = verify_images(cluster, guests, "after the upgrade")
    primaries = [cluster.find_primary(unit_index) for unit_index in range(2)]
    for name in primaries:
        cluster.stop_node(name, signal.SIGTERM)
    failures += verify_images(cluster, guests, "on the secondaries")
    for name in primaries:
        cluster.start_node(name)
    time.sleep(1)
    require_health(cluster, "after the restart of the primaries")
    return failures


def verify_restore(cluster, guests, backup_path):
    for name in SERVERS:
        destroy_node(cluster, name)
    if not restore_backup(cluster, backup_path) and not restore_backup(cluster, backup_path, "--accept-data-loss"):
        return ["the restore is refused, even with --accept-data-loss"]
    require_health(cluster, "after the restore")
    failures = verify_images(cluster, guests, "after the restore", lambda offset, sector: offset >= UNDISCARDED_SIZE and sector == ZERO_SECTOR)
    guest = VerifyingGuest(cluster, "after-restore", "host0")
    time.sleep(1)
    guest.stop_requests()
    return failures + guest.failures + verify_images(cluster, [guest], "after the restore") + run_check(cluster, "after the restore")


def run_case(old_binary, mode, log_directory):
    """Return the failures of one upgrade from old_binary."""
    sys.modules["cluster"].BINARY = old_binary
    with Cluster("--units=2", "--hosts=2", "--unit-size=2GiB", "--unit-replicas=2") as cluster:
        guests, failures, backup_path = [], [], f"{cluster.directory}/old.backup"
        try:
            require_health(cluster, "before the upgrade")
            guests += [VerifyingGuest(cluster, "vm0", "host0"), VerifyingGuest(cluster, "vm1", "host1", create_flags=["--striped"]),
                       VerifyingGuest(cluster, "vm2", "host0", changes_hosts=True), VerifyingGuest(cluster, "idle", "host1")]
            time.sleep(2)
            guests[-1].stop_requests()
            cluster.run_command("backup", backup_path)
            time.sleep(2)
            sys.modules["cluster"].BINARY = BINARY
            if mode in ("crash", "reboot"):
                failures += upgrade_after_crash(cluster, guests, mode == "reboot")
            else:
                upgrade_one_at_a_time(cluster, mode)
            if old_binary != BINARY and not wait_until(lambda: "version raised" in cluster.run_command("events"), 20):
                failures.append("the cluster version does not rise: " + cluster.run_command("status"))
            time.sleep(3)
            for guest in guests:
                guest.stop_requests()
            print("longest stalls:", *(f"{guest.longest_stall:.1f} s" for guest in guests))
            if not any(guest.failures for guest in guests):
                failures += verify_through_each_replica(cluster, guests) + run_check(cluster, "after the upgrade")
                failures += verify_restore(cluster, guests, backup_path)
        except (OSError, RuntimeError, nbd.Error) as error:
            failures.append(str(error))
        for guest in guests:
            guest.is_abandoned = True
            failures += guest.failures
        for node in cluster.nodes.values() if failures and log_directory else []:
            os.makedirs(log_directory, exist_ok=True)
            shutil.copy(node["log"], f"{log_directory}/{node['name']}.log")
        return failures


def main(is_control):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--releases", nargs="+", default=RELEASES)
    parser.add_argument("--modes", nargs="+", default=MODES, choices=MODES)
    parser.add_argument("--jobs", type=int, default=7)
    parser.add_argument("--release-directory")
    parser.add_argument("--log-directory", help="keeps the nodes' logs of failed cases")
    parser.add_argument("--case", nargs=2, metavar=("OLD_BINARY", "MODE"), help="runs one case in this process")
    options = parser.parse_args()
    if options.case:
        failures = run_case(*options.case, options.log_directory)
        print(*(f"FAILURE: {failure}" for failure in failures), sep="\n")
        return bool(failures)

    def find_binary(release):
        path = f"{options.release_directory}/fencefs-{release}"
        return BINARY if release == "control" else path if options.release_directory and os.path.exists(path) else build_release(release)

    def run_case_in_namespace(case):
        release, mode = case
        start_time = time.monotonic()
        log_flags = [f"--log-directory={options.log_directory}/{release}-{mode}"] * bool(options.log_directory)
        result = subprocess.run(["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, __file__, BINARY,
                                 "--case", binaries[release], mode, *log_flags], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        summary = f"{'FAILS' if result.returncode else 'passes':7}{time.monotonic() - start_time:4.0f} s  {release} {mode}\n"
        print(summary + (result.stdout if result.returncode else ""), end="", flush=True)
        return result.returncode

    releases = ["control"] if is_control else options.releases
    with ThreadPoolExecutor(options.jobs) as executor:
        binaries = dict(zip(releases, executor.map(find_binary, releases)))
        cases = [(release, mode) for mode in options.modes for release in releases if mode in ("crash", "reboot") or release not in OFFLINE_RELEASES]
        statuses = list(executor.map(run_case_in_namespace, cases))
    if set(statuses) - {0, 1}:
        raise RuntimeError("a case could not run")
    return any(statuses)


if __name__ == "__main__":
    run_main(main)
