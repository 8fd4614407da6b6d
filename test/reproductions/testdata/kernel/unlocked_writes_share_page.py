#!/usr/bin/python3
"""Two Linux hosts write different bytes of one page without locks, and the second erases the first's saved bytes. Neither has a layout.

Steps: the first host reads the page. The second writes bytes 8-15 and syncs. The first writes bytes 0-7 and syncs.
Expected: both writes stay. With --control, each host locks its bytes.
"""
import traceback
from lab import *

try:
    with Lab(f"unlocked_writes_{os.getpid()}", mirrored=False) as lab:
        first, second = map(Application, lab.start_guests(False, False))
        first.call("fd = os.open('/mnt/file', os.O_WRONLY | os.O_CREAT); os.write(fd, b'.' * 4096), os.close(fd)")
        for host in (first, second):
            host.call("fd = os.open('/mnt/file', os.O_RDWR); os.pread(fd, 16, 0)")
        for host, data, offset in ((second, b"B" * 8, 8), (first, b"A" * 8, 0)):
            if "--control" in sys.argv:
                host.call(f"fcntl.lockf(fd, fcntl.LOCK_EX, 8, {offset})")
            if (result := host.call(f"os.pwrite(fd, {data!r}, {offset}), os.fsync(fd)")) != (8, None):
                raise RuntimeError(f"the write at offset {offset} returned {result!r}")
        actual = first.call("read_direct(os.open('/mnt/file', os.O_RDONLY | os.O_DIRECT), 4096, 0)")[:16]
except Exception:
    traceback.print_exc()
    sys.exit(2)
report(actual != b"A" * 8 + b"B" * 8, f"the file starts with {actual!r}")
