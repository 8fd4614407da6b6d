#!/usr/bin/python3
"""A buffered write that returns 16 erases the saved bytes in the rest of its page. No fault, lock or race is involved.

Steps: a descriptor is opened with O_DIRECT, which fcntl(F_SETFL) then clears. It writes one page from a buffer of which only 16 bytes are
readable, and syncs. The server gets the same requests as for a write of the whole page.
Expected: every other byte stays "A". With --control, the host has no initiator name, so the same I/O goes through the server.
With --buffered, the file is opened again without O_DIRECT, which the server does see.
"""
import traceback
from lab import *

try:
    with Lab(f"short_write_{os.getpid()}", mirrored=False) as lab:
        guest, = lab.start_guests("--control" not in sys.argv)
        writer = Application(guest)
        writer.call("buffer = mmap.mmap(-1, 8192)\nbuffer[:] = b'B' * 8192\naddress = ctypes.addressof(ctypes.c_char.from_buffer(buffer)); "
                    "ctypes.CDLL(None).mprotect(ctypes.c_void_p(address + 4096), 4096, 0)")
        for name, count in {"first": 4096, "whole": 4096, "short": 16}.items():
            writer.call(f"fd = os.open('/mnt/{name}', os.O_RDWR | os.O_CREAT | os.O_DIRECT); write_direct(fd, b'A' * 8192, 0), fcntl.fcntl(fd, fcntl.F_SETFL, 0)")
            if "--buffered" in sys.argv:
                writer.call(f"os.close(fd); fd = os.open('/mnt/{name}', os.O_RDWR);")
            previous_counts = guest.get_operation_counts()
            if (result := writer.call(f"os.pwrite(fd, memoryview(buffer)[{4096 - count}:{8192 - count}], 0), os.fsync(fd)")) != (count, None):
                raise RuntimeError(f"the {name} write returned {result!r}")
            print(name, {operation: total - previous_counts.get(operation, 0) for operation, total in guest.get_operation_counts().items()
                         if total != previous_counts.get(operation)})
        page = writer.call("read_direct(os.open('/mnt/short', os.O_RDONLY | os.O_DIRECT), 4096, 0)")
except Exception:
    traceback.print_exc()
    sys.exit(2)
report(page != b"B" * 16 + b"A" * 4080, f"the page starts with {page[:32]!r}")
