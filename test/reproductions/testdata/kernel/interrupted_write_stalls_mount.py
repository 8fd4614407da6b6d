#!/usr/bin/python3
"""The leader and a unit fail together during a Linux host's WRITE, and the mount's files on other units wait until that unit returns.

The retransmission gets no delay status, and Linux drains its session after a failover.
Expected: a write to a file on unit1 completes within 60 s. With --control, the WRITE starts after the failure.
"""
import signal
import sys

from lab import Application, Lab, report, wait_until
from unit_faults import hold_next_write

IS_CONTROL = "--control" in sys.argv


class FaultInjectionLab(Lab):
    def start_node(self, name):
        path = self.directory / f"deployment/{name}/config.toml"
        if name == "unit0a" and "fault_injection" not in path.read_text():
            path.write_text("fault_injection = true\n" + path.read_text())
        super().start_node(name)


with FaultInjectionLab(f"interrupted_write_{IS_CONTROL}", unit_count=2, mirrored=False) as lab:
    (guest,) = lab.start_guests(False)
    for name in ("unit0", "unit1"):
        lab.admin(f"image create on-{name} --size=1MiB --shared")
        lab.admin(f"image relocate on-{name} --to={name}")
    writer, other = Application(guest), Application(guest)
    for application, name in ((writer, "on-unit0"), (other, "on-unit1")):
        assert application.call(f"fd = os.open('/mnt/{name}', os.O_RDWR | os.O_DIRECT); write_direct(fd, b's' * 4096, 0)") == 4096
    leader, write = lab.get_leader(), "write_direct(fd, b'A' * 4096, 0)"
    if not IS_CONTROL:
        hold_next_write("http://10.77.0.20:7410", lambda: writer.send(write))
    for name in (leader, "unit0a"):
        lab.send_signal(name, signal.SIGKILL)
    lab.start_node(leader)
    if IS_CONTROL:
        writer.send(write)
    wait_until(lambda: "out of service" in lab.admin("unit list", check=False), 60, "unit0 is out of service")
    try:
        other.call(write, timeout=60)  # At the latest, its reply makes Linux drain the session.
        result = other.call("time.sleep(2); " + write, timeout=60)
    except TimeoutError:
        result = "timeout"
    lab.start_node("unit0a")
    assert writer.receive() == 4096
    report(result != 4096, f"the write on unit1 gives {result} while unit0 is down")
