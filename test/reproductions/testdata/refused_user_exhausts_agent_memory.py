#!/usr/bin/python3
"""A local user whom no socket admits makes the agent exceed its memory and connection limits.

Steps: run 'agent attach vm1 --nbd --user qemu-vm1'. As another user, start a process with 1.9 MB of arguments that connects to the socket
and closes it, 60,000 times or for 40 s. Each connection is refused. The script stops it when the agent has 3 GiB.
Expected: the agent stays below 1,280 MiB (4,096 connections of 160 KiB, 256 MiB and 384 MiB). --control passes no arguments.
"""
from hypervisors import *

CLIENT_PROGRAM = """
import socket, sys
for _ in range(60000):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(sys.argv[1])
"""
LIMIT_MIB, STOP_MIB = 1280, 3072


def read_status_value(pid, key):
    return next(int(line.split()[1]) for line in open(f"/proc/{pid}/status") if line.startswith(key))


def main():
    with Hypervisors() as cluster:
        host = cluster.hosts[0]
        cluster.run_command("image", "create", "vm1", "--size", "8MiB")
        path = host.run_agent_command("attach", "vm1", "--nbd", "--user", "qemu-vm1")
        print(f"agent before: {read_status_value(host.agent.pid, 'VmHWM') >> 10} MiB")
        client = subprocess.Popen([sys.executable, "-c", CLIENT_PROGRAM, host.directory + path, *["x" * 120000] * (0 if IS_CONTROL else 16)],
                                  user=GUEST_UID + 1, group=GUEST_UID + 1, extra_groups=[], env={}, cwd="/")
        cluster.children.append(client)
        deadline, descriptor_count = time.monotonic() + 40, 0
        while client.poll() is None and time.monotonic() < deadline and read_status_value(host.agent.pid, "VmHWM") >> 10 < STOP_MIB:
            descriptor_count = max(descriptor_count, len(os.listdir(f"/proc/{host.agent.pid}/fd")))
            time.sleep(0.05)
        peak_mib = read_status_value(host.agent.pid, "VmHWM") >> 10
        print(f"agent's peak: {peak_mib} MiB, {descriptor_count} descriptors, {read_status_value(host.agent.pid, 'Threads')} threads")
        client.kill()
        host.stop_agent(signal.SIGKILL)
        if "refused a connection" not in open(host.log_path).read():
            raise RuntimeError("the agent has logged no refusal")
        return peak_mib > LIMIT_MIB


run_main(main)
