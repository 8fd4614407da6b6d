#!/usr/bin/python3
"""A buffered write of 16 bytes erases the saved bytes in the rest of its page. No fault is involved.

Steps: a descriptor is opened with O_DIRECT, which fcntl(F_SETFL) then clears, as dd does for a partial block. It writes
16 bytes while a reader of the same host takes a lock. The unit is paused for 150 ms only so that the lock falls inside the page's read.
Expected: every other byte stays "A". With --control, the host has no initiator name, so the same I/O goes through the server.
"""
import traceback
from lab import *

PAGE_COUNT = 200
EXPECTED_PAGE = b"B" * 16 + b"A" * 4080

try:
    with Lab(f"cleared_flag_{os.getpid()}", mirrored=False) as lab:
        guest = Guest(lab, 0).boot(cpu_count=2).attach("--control" not in sys.argv)
        writer, reader = Application(guest), Application(guest)
        for name in ("cleared_flag",):
            writer.call(f"fd = os.open('/mnt/{name}', os.O_WRONLY | os.O_CREAT | os.O_DIRECT); write_direct(fd, b'A' * 4096 * {PAGE_COUNT}, 0), os.close(fd)")
        writer.call("fd = os.open('/mnt/cleared_flag', os.O_RDWR | os.O_DIRECT); fcntl.fcntl(fd, fcntl.F_SETFL, 0)")
        reader.call("fd = os.open('/mnt/cleared_flag', os.O_RDONLY)\nmapping = mmap.mmap(fd, 4096, prot=mmap.PROT_READ);")
        for index in range(PAGE_COUNT):
            lab.send_signal("unit0a", signal.SIGSTOP)
            writer.send(f"os.pwrite(fd, b'B' * 16, {index * 4096}), os.fsync(fd)")
            time.sleep(0.05)
            reader.send("fcntl.lockf(fd, fcntl.LOCK_SH, 1), fcntl.lockf(fd, fcntl.LOCK_UN, 1)")
            time.sleep(0.1)
            lab.send_signal("unit0a", signal.SIGCONT)
            if (result := (writer.receive(), reader.receive())) != ((16, None), (None, None)):
                raise RuntimeError(f"the write and the lock returned {result!r}")
        wrong_counts = {}
        for name in ("cleared_flag",):
            data = writer.call(f"read_direct(os.open('/mnt/{name}', os.O_RDONLY | os.O_DIRECT), 4096 * {PAGE_COUNT}, 0)")
            wrong_pages = [data[offset:offset + 32] for offset in range(0, 4096 * PAGE_COUNT, 4096) if data[offset:offset + 4096] != EXPECTED_PAGE]
            wrong_counts[name] = len(wrong_pages)
            print(name, wrong_pages[:3])
except Exception:
    traceback.print_exc()
    sys.exit(2)
report(any(wrong_counts.values()), f"pages of {PAGE_COUNT} that lost saved bytes: {wrong_counts}")
