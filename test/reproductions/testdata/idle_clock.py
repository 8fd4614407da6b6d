"""A clock for stalls that a busy machine does not advance."""
import ctypes
import multiprocessing
import os
import time
from pathlib import Path

from faulty_disk import FaultyDisk

TICK_SECONDS = 0.05


def is_active(pid: int) -> bool:
    """Return whether a thread of pid or of its descendants, except this process, runs or waits for a processor or a device."""
    try:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            state = (thread / "stat").read_text().rpartition(") ")[2][0]
            if state in "RD" or any(is_active(child) for child in map(int, (thread / "children").read_text().split()) if child != os.getpid()):
                return True
    except (FileNotFoundError, ProcessLookupError):
        return True  # It has just exited.
    return False


def count_idle_ticks(disks: list[FaultyDisk], idle_seconds: ctypes.c_double) -> None:
    script_pid = os.getppid()
    while os.getppid() == script_pid:
        busy_seconds = [disk.busy_seconds.value for disk in disks]
        time.sleep(TICK_SECONDS)
        are_disks_idle = busy_seconds == [disk.busy_seconds.value for disk in disks] and not any(disk.count_pending_requests() for disk in disks)
        if are_disks_idle and not is_active(script_pid):
            idle_seconds.value += TICK_SECONDS


def start_idle_clock(disks: list[FaultyDisk]) -> ctypes.c_double:
    """Return a shared value: the seconds in which disks have had no request, and all processes of this script have slept."""
    idle_seconds = multiprocessing.RawValue("d")
    multiprocessing.Process(target=count_idle_ticks, args=(disks, idle_seconds), daemon=True).start()
    return idle_seconds
