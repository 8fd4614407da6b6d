#!/usr/bin/python3
"""A Linux host repeats a write that has already landed, over another host's saved write.

Steps: the reply to hv0's write of "1" is lost. hv1 reads "1", and saves "2". hv0 is removed and added again, which ends its session, and then retransmits.
Expected: the file keeps "2", and hv0 can write again afterwards. With --control the session survives.
With --renamed it is added under another name, which has no record of that session.
"""
import traceback
from lab import *

try:
    with Lab(f"expired_session_{os.getpid()}", mirrored=False) as lab:
        guests = lab.start_guests(False, False)
        host, other_host = map(Application, guests)
        for application in host, other_host:
            application.call("fd = os.open('/mnt/file', os.O_RDWR | os.O_CREAT | os.O_DIRECT); [write_direct(fd, b'0' * 4096, 0) for _ in range(2)]")
        read_first_byte = lambda: other_host.call("read_direct(fd, 4096, 0)[:1]")
        # Only packets with a payload are dropped, so that the request is not held behind an unacknowledged one.
        run("nft 'add table bridge loss; add chain bridge loss forward { type filter hook forward priority 0; }; "
            f"add rule bridge loss forward ip daddr {guests[0].address} tcp sport 2049 ip length > 100 drop'")
        host.send("write_direct(fd, b'1' * 4096, 0)")
        wait_until(lambda: read_first_byte() == b"1", 60, "the write of hv0 lands")
        other_host.call("write_direct(fd, b'2' * 4096, 0)")
        if "--control" not in sys.argv:
            lab.admin("host remove hv0")
            lab.admin(f"host add {'renamed' if '--renamed' in sys.argv else 'hv0'} --address {guests[0].address}")
        leader = lab.get_leader()  # The failover discards the reply that TCP would still deliver.
        lab.send_signal(leader, signal.SIGKILL)
        run(f"ip netns exec {leader} ss --kill --tcp dst {guests[0].address}")
        lab.start_node(leader)
        lab.wait_until_healthy()
        run("nft delete table bridge loss")
        result, first_byte = host.receive(), read_first_byte()
        if "--renamed" in sys.argv:  # Every change fails until another request, or the renewal of the lease, starts a new session.
            wait_until(lambda: host.call("write_direct(fd, b'4' * 4096, 4096)") == 4096, 60, "hv0 writes again")
        later_result = host.call("write_direct(fd, b'3' * 4096, 0)"), read_first_byte()
except Exception:
    traceback.print_exc()
    sys.exit(2)
report(first_byte != b"2" or later_result != (4096, b"3"), f"the write returned {result!r} and left {first_byte!r}; the next one gave {later_result!r}")
