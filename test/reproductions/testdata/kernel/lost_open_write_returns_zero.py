#!/usr/bin/python3
"""After a Linux host has lost an open, its first O_DIRECT request returns 0 bytes and no error.

Steps: hv0 writes a file with O_DIRECT. It is paused, removed and added again. hv1 writes the file. hv0 continues, and writes (--read: reads) its old descriptor,
at an offset for which it has no layout.
Expected: an error, or the complete length. With --control hv1 does not write. --fence replaces the removal with the fence that hv1's write causes.
With --no-initiator, hv0 never has an initiator name, and the file is an image, whose lost open is refused even then.
"""
import traceback
from lab import *

try:
    with Lab(f"lost_open_{os.getpid()}", mirrored=False) as lab:
        guests = lab.start_guests("--no-initiator" not in sys.argv, False)
        host, other_host = map(Application, guests)
        open_file = "fd = os.open('/mnt/file', os.O_RDWR | os.O_CREAT | os.O_DIRECT); "
        if "--no-initiator" in sys.argv:
            lab.admin("image create file --size 2GiB")
            host.call(open_file)  # After one refused layout, Linux would request none for two minutes.
        else:
            host.call(open_file + "os.ftruncate(fd, 2 << 30), write_direct(fd, b'1' * 4096, 0), os.fsync(fd)")
        guests[0].send_signal(signal.SIGSTOP)
        if "--fence" not in sys.argv:
            lab.admin("host remove hv0")
            lab.admin(f"host add hv0 --address {guests[0].address}")
        if "--control" not in sys.argv:
            other_host.call(open_file + "write_direct(fd, b'2' * 4096, 0), write_direct(fd, b'2' * 4096, 1 << 30), os.close(fd)")
        guests[0].send_signal(signal.SIGCONT)
        request = "len(read_direct(fd, 4096, 1 << 30))" if "--read" in sys.argv else "write_direct(fd, b'3' * 4096, 1 << 30)"
        results = [host.call(source, 60) for source in (request, "os.fsync(fd)", request)]
except Exception:
    traceback.print_exc()
    sys.exit(2)
report(0 in results, f"results of the request, fsync and the request again: {results}")
