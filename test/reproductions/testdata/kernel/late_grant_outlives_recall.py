#!/usr/bin/python3
"""A Linux host uses a layout that the server has released, if its LAYOUTGET reply arrives over 500 ms after a recall.

Steps: hv0 (nconnect=2) reads a file for the first time, while the server's packets on the connection without the back channel are dropped for 3 s.
hv1 truncates and rewrites the file meanwhile, and again afterwards. hv0 then reads with O_DIRECT.
Expected: hv0 reads the last data, and no host is fenced. With --control, no packet is dropped.
"""
import traceback
from lab import *

try:
    with Lab(f"late_grant_{os.getpid()}", mirrored=False) as lab:
        guests = [Guest(lab, index).boot() for index in range(2)]
        host, other_host = Application(guests[0].attach(True, "vers=4.2,nconnect=2")), Application(guests[1].attach(False))
        prefix, results = f"ip netns exec {lab.get_leader()} ", []
        rewrite = lambda data: other_host.call(f"os.ftruncate(fd, 0), write_direct(os.open('/mnt/%f' % time.time(), os.O_RDWR | os.O_CREAT | os.O_DIRECT), b'x' * 8192, 0), write_direct(fd, {data!r} * 8192, 0)")
        for attempt in range(8):
            other_host.call(f"fd = os.open('/mnt/file{attempt}', os.O_RDWR | os.O_CREAT | os.O_DIRECT); write_direct(fd, b'1' * 8192, 0)")
            host.call(f"fd = os.open('/mnt/file{attempt}', os.O_RDONLY | os.O_DIRECT); [os.statvfs('/mnt').f_bsize for _ in range({attempt // 2 % 2})]")
            port = sorted(re.findall(r"10\.77\.0\.50\]?:(\d+)", run(prefix + "ss -Htn state established")))[attempt % 2]
            if "--control" not in sys.argv:
                run(prefix + f"nft 'add table ip loss; add chain ip loss out {{ type filter hook output priority 0; }}; add rule ip loss out ip daddr 10.77.0.50 tcp dport {port} drop'")
            host.send("read_direct(fd, 4096, 0)[:1]")
            time.sleep(0.5)
            other_host.send("os.ftruncate(fd, 0), write_direct(fd, b'2' * 8192, 0)")
            time.sleep(2.5)
            run(prefix + "nft flush ruleset")
            host.receive(), other_host.receive(), rewrite(b"3")
            results.append(host.call("read_direct(fd, 4096, 0)[:1]"))
        fences = [line for line in lab.admin("events").splitlines() if " fence " in line]
except Exception:
    traceback.print_exc()
    sys.exit(2)
report(bool(fences) or set(results) != {b"3"}, f"hv0 read {results}, expected b'3'; fences: {fences}")
