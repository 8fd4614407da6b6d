#!/usr/bin/python3
"""An O_DIRECT write of a file's last sector overwrites the same host's concurrent append with process memory.

One host, one mount with nconnect=4, one process. 5% of the NFS packets to the host are lost, which reorders replies.
Steps, for each of FILE_COUNT files of 512 bytes: one thread appends 7,680 bytes with O_DIRECT,
while another rewrites bytes 0-511 with O_DIRECT. The ranges are disjoint. Then fsync, and read the file.
Expected: 512 "H" and 7,680 "B". "?" is the memory that follows the second thread's buffer.
With --control, the host has no initiator name, so the same I/O goes through the server. --serial orders the two writes; --no-loss drops no packet.
With --fcntl, O_DIRECT is set after the open.
"""
import traceback
from lab import *

FILE_COUNT, LOSS_PERCENT = 200, 5
SOURCE = r"""
import fcntl, itertools, mmap, os, random, threading, time
head, tail, result = mmap.mmap(-1, 4096), mmap.mmap(-1, 7680), mmap.mmap(-1, 8192)
head[:], tail[:] = b"H" * 512 + b"?" * 3584, b"B" * 7680
wrong_count, append_seconds = 0, 0.005

def append_tail(fd):
    global append_seconds
    start_time = time.monotonic()
    assert os.pwrite(fd, tail, 512) == 7680
    append_seconds = time.monotonic() - start_time

for index in range(FILE_COUNT):
    fd = os.open(f"/mnt/file{index}", os.O_RDWR | os.O_CREAT | (0 if USES_FCNTL else os.O_DIRECT))
    fcntl.fcntl(fd, fcntl.F_SETFL, os.O_DIRECT)
    assert os.pwrite(fd, memoryview(head)[:512], 0) == 512
    appender = threading.Thread(target=append_tail, args=(fd,))
    appender.start()
    appender.join(None if IS_SERIAL else random.uniform(0, append_seconds))
    assert os.pwrite(fd, memoryview(head)[:512], 0) == 512
    appender.join()
    os.fsync(fd)
    assert os.preadv(fd, [result], 0) == 8192
    os.close(fd)
    if result[:] != b"H" * 512 + b"B" * 7680:
        wrong_count += 1
        if wrong_count <= 3:
            print(f"file{index}:", [(chr(value), len(list(run))) for value, run in itertools.groupby(result[:])])
print("wrong_count", wrong_count)
"""

try:
    with Lab(f"own_append_{os.getpid()}", mirrored=False) as lab:
        guest = Guest(lab, 0).boot().attach("--control" not in sys.argv, "vers=4.1,nconnect=4")
        if "--no-loss" not in sys.argv:
            run("nft 'add table bridge loss; add chain bridge loss forward { type filter hook forward priority 0; }; "
                f"add rule bridge loss forward ip daddr {guest.address} tcp sport 2049 numgen random mod 100 < {LOSS_PERCENT} drop'")
        output = guest.run_python(f"FILE_COUNT, IS_SERIAL, USES_FCNTL = {FILE_COUNT}, {'--serial' in sys.argv}, {'--fcntl' in sys.argv}" + SOURCE)
        print(output)
        wrong_count = int(re.search(r"wrong_count (\d+)$", output)[1])
except Exception:
    traceback.print_exc()
    sys.exit(2)
report(wrong_count > 0, f"{wrong_count} of {FILE_COUNT} files lost fsynced bytes")
