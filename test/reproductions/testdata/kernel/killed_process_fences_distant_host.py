#!/usr/bin/python3
"""A process that is killed during a direct write makes the next recall fence its Linux host, if the round trip takes over 400 ms.

Steps: hv0 has a layout, and a proxy delays the NFS packets to it by 450 ms. Three processes each ask for a further layout, and are killed before the replies. hv1 then writes the file.
Expected: no fence. With --control, the processes are not killed.
"""
import traceback
from lab import *

SOURCE = """
import signal
def run_children(fd, are_killed):
    process_ids = []
    for index in range(1, 4):
        if (process_id := os.fork()) == 0:
            write_direct(fd, b'c' * 4096, index << 30)
            os._exit(0)
        process_ids.append(process_id)
    kill_time = time.monotonic() + 0.2
    for process_id in process_ids:  # Until it is in pwrite64, or has exited.
        while not open(f'/proc/{process_id}/syscall').read().startswith('18 ') and not os.waitid(os.P_PID, process_id, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            time.sleep(0.005)
    time.sleep(max(0, kill_time - time.monotonic()))
    for process_id in process_ids:
        if are_killed:
            os.kill(process_id, signal.SIGKILL)
    for process_id in process_ids:
        os.waitpid(process_id, 0)
;"""
PROXY_SOURCE = """
import asyncio
async def forward_bytes(reader, writer, delay_seconds):
    while data := await reader.read(1 << 20):
        asyncio.get_running_loop().call_later(delay_seconds, writer.write, data)
async def serve_client(reader, writer):
    server_reader, server_writer = await asyncio.open_connection(SERVER_ADDRESS, 2049, local_addr=('0.0.0.0', 600))
    await asyncio.gather(forward_bytes(reader, server_writer, 0), forward_bytes(server_reader, writer, 0.45))
async def run_proxy():
    server = await asyncio.start_server(serve_client, '127.0.0.1', 2049)
    open('/proxy_is_ready', 'w').close()
    await server.serve_forever()
asyncio.run(run_proxy())
"""

try:
    with Lab(f"distant_host_{os.getpid()}", mirrored=False) as lab:
        guests = lab.start_guests(True, False)
        guests[0].run("umount /mnt; ip link set lo up")
        guests[0].start_python(f"SERVER_ADDRESS = {FLOATING_ADDRESS!r}" + PROXY_SOURCE)
        guests[0].run("until [ -e /proxy_is_ready ]; do sleep 0.1; done; mount -t nfs4 -o vers=4.2 127.0.0.1:/ /mnt")
        host, other_host = map(Application, guests)
        host.call(SOURCE)
        host.call("fd = os.open('/mnt/file', os.O_RDWR | os.O_CREAT | os.O_DIRECT); os.ftruncate(fd, 4 << 30), write_direct(fd, b'1' * 8192, 0), os.fsync(fd)")
        host.call(f"run_children(fd, {'--control' not in sys.argv})")
        time.sleep(1)
        if guests[0].get_operation_counts().get("LAYOUTGET", 0) < 3:
            raise RuntimeError(f"hv0 has sent too few LAYOUTGETs: {guests[0].get_operation_counts()}")
        start_time = time.monotonic()
        result = other_host.call("write_direct(os.open('/mnt/file', os.O_RDWR | os.O_DIRECT), b'2' * 4096, 4096)")
        print(f"hv1's write returned {result} after {time.monotonic() - start_time:.1f} s")
        fences = [line for line in lab.admin("events").splitlines() if " fence " in line]
except Exception:
    traceback.print_exc()
    sys.exit(2)
report(bool(fences), f"fences: {fences}")
