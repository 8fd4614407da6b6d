#!/usr/bin/python3
"""A managed save is refused at its start if libvirt forks for another domain while it completes that save's header.

Steps: six domains with one NBD disk each repeat 'virsh managedsave' and 'virsh start' in parallel, up to 60 times each. There is no fault.
Expected: every start succeeds. About one in 50 is refused. --control runs one virsh command at a time, 25 times for each domain.
"""
import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

from hypervisors import DOMAIN_UUID, IS_CONTROL, Hypervisors, format_nbd_disk, get_domain_directory, run_main

DOMAIN_COUNT, ROUND_COUNT = 6, 25 if IS_CONTROL else 60


def main() -> bool:
    with Hypervisors() as cluster:
        host, names, is_refused = cluster.hosts[0], [f"vm{index}" for index in range(DOMAIN_COUNT)], threading.Event()
        lock = threading.Lock() if IS_CONTROL else contextlib.nullcontext()
        for index, name in enumerate(names):
            uuid = DOMAIN_UUID[:-1] + str(index)
            cluster.import_boot_image(name)
            host.run_virsh("define", cluster.write_domain(name, format_nbd_disk(name, get_domain_directory(uuid) + "/vda.sock"), uuid=uuid), check=True)
            host.run_virsh("start", name, check=True)

        def repeat_saves(name: str) -> None:
            for round_index in range(ROUND_COUNT):
                if is_refused.is_set():
                    return
                assert cluster.get_guest_state(name) == "writing"
                with lock:
                    host.run_virsh("managedsave", name, check=True)
                    status, output = host.run_virsh("start", name)
                if status:
                    assert "may have changed" in output, output
                    print(f"start {round_index + 1} of {name}: {output.partition('server reported: ')[2]}")
                    is_refused.set()

        with ThreadPoolExecutor(DOMAIN_COUNT) as executor:
            list(executor.map(repeat_saves, names))
        return is_refused.is_set()


run_main(main)
