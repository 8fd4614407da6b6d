#!/usr/bin/python3
"""A block copy of a large disk onto its own image erases it, if a later zeroing of the job is the first on a new connection.

Steps: a QEMU has two nodes of a raw image of 40 GiB. The agent is stopped with SIGSTOP, blockdev-mirror starts, and the agent is killed and restarted.
With --resume, the agent refuses a job that has on-target-error=stop, is then killed and restarted, and the job is resumed.
Expected: the job erases nothing. --control continues the agent with SIGCONT or, with --resume, does not restart it.
"""
import signal
import sys
import time

from block_copies import add_target_node
from cluster import GIB, MIB, wait_until
from guests import IS_CONTROL, GuestCluster, run_main
from paused_machines import PausedMachine

DATA, DATA_OFFSETS = b"a" * MIB, (0, 3 * GIB, 9 * GIB, 35 * GIB)
ATTEMPT_COUNT = 8  # Which zeroing arrives first is a race.
RESUMES_JOB = "--resume" in sys.argv


def is_erased_by_job() -> bool:
    with GuestCluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        cluster.run_command("image", "create", "disk", "--size", "40GiB")
        writer = cluster.connect_export("host0", "disk")
        for offset in DATA_OFFSETS:
            writer.pwrite(DATA, offset)
        writer.flush()
        writer.shutdown()
        machine = PausedMachine(cluster, "host0")
        add_target_node(machine, cluster.attach_image("host0", "disk", "--nbd"))

        def wait_for_job(*statuses: str) -> None:
            assert wait_until(lambda: machine.execute_command("query-jobs")[0]["status"] in statuses, 120)

        if not RESUMES_JOB:
            cluster.signal_node("host0", signal.SIGSTOP)
        machine.execute_command("blockdev-mirror", {"job-id": "copy", "device": "disk0", "target": "target", "sync": "full", "auto-dismiss": False,
                                                    "on-target-error": "stop" if RESUMES_JOB else "report"})
        if RESUMES_JOB:
            wait_for_job("paused")
        time.sleep(1)
        if IS_CONTROL:
            cluster.signal_node("host0", signal.SIGCONT)
        else:
            cluster.restart_node("host0")
        if RESUMES_JOB:
            machine.execute_command("job-resume", {"id": "copy"})
            time.sleep(1)
        wait_for_job("ready", "concluded", "paused")
        job = machine.execute_command("query-jobs")[0]
        machine.kill()
        reader = cluster.connect_export("host0", "disk//readonly")
        lost_offsets = [offset for offset in DATA_OFFSETS if reader.pread(MIB, offset) != DATA]
        print(f"job: {job['status']}, error: {job.get('error')}; erased data at {[offset // GIB for offset in lost_offsets]} GiB")
        return bool(lost_offsets)


run_main(lambda: any(is_erased_by_job() for _ in range(1 if RESUMES_JOB else ATTEMPT_COUNT)))
