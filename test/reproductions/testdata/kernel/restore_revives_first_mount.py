#!/usr/bin/python3
"""After a restore, a Linux client that has not reached a server continues under the key of its host's second client.

Steps: take a backup. hv0 mounts a follower with vers=4.1, and the leader with vers=4.2. It writes "data" directly through the first mount.
The backup is restored, and hv0 cannot reach the first mount's server. The second mount saves "X" in "other". The first then writes "B" to "data".
Expected: that write waits for its server. Actual: it lands in "other".

--control takes the backup after the first write. --remove removes and adds the host in place of
the restore, and logs in again with the new secret. --later-host takes the backup before hv0 is added, and adds it again after the restore.
"""
import traceback
from lab import *

MIB = 1 << 20
OTHER_MIB = 48  # All of the unit outside its probe zones.
SERVERS = ["server0", "server1", "server2"]


def require_result(actual, expected):
    if actual != expected:
        raise RuntimeError(f"a guest call returned {actual!r}, expected {expected!r}")


def restore_backup(lab):
    for name in SERVERS:
        lab.send_signal(name, signal.SIGKILL)
    time.sleep(1)
    for name in SERVERS:
        run(f"find {lab.directory}/data/{name} -mindepth 1 -delete; rm -rf /run/fencefs/{name}")
    lab.admin(f"server restore {lab.directory}/metadata.backup --config {lab.directory}/deployment/server0/config.toml")
    for name in SERVERS:
        lab.start_node(name)
    lab.wait_until_healthy()


def add_host(lab, guest):
    login = lab.admin(f"host add {guest.name} --address {guest.address} --initiator-name iqn.2027-01.test:{guest.name}")
    updates = "".join(f"iscsiadm -m node -o update -n {key} -v {value}\n" for key, value in re.findall(r"(?m)^(node\.\S+) = (\S+)", login))
    print(guest.run(f"iscsiadm -m node --logout\n{updates}iscsiadm -m node --login; sleep 5; ln -sfv /dev/$(ls /sys/block | grep sd) /dev/disk/by-id/wwn-*"))


try:
    with Lab(f"restore_revives_mount_{os.getpid()}", mirrored=False, unit_size="64MiB") as lab:
        lab.admin("image create data --size 4MiB --shared")
        lab.admin(f"image create other --size {OTHER_MIB}MiB --shared")
        lab.admin(f"backup {lab.directory}/metadata.backup")
        guest, = lab.start_guests(True)
        if "--later-host" not in sys.argv:
            lab.admin(f"backup {lab.directory}/metadata.backup --overwrite")
        first_address = next(f"10.77.0.{10 + index}" for index in range(3) if FLOATING_ADDRESS not in run(f"ip -n server{index} address"))
        require_result(guest.run(f"mkdir /first; mount -t nfs4 -o vers=4.1 {first_address}:/ /first && echo MOUNTED"), "MOUNTED")
        first, second = Application(guest), Application(guest)
        require_result(first.call("fd = os.open('/first/data', os.O_RDWR | os.O_DIRECT); write_direct(fd, b'A' * 4096, 0), os.fsync(fd)"), (4096, None))
        if "--control" in sys.argv:
            lab.admin(f"backup {lab.directory}/metadata.backup --overwrite")
        require_result(guest.run(f"ip route add unreachable {first_address} && echo ADDED"), "ADDED")
        if "--remove" in sys.argv:
            lab.admin(f"host remove {guest.name}")
        else:
            restore_backup(lab)
        if "--remove" in sys.argv or "--later-host" in sys.argv:
            add_host(lab, guest)
        lab.admin("image delete data --force")
        time.sleep(8)  # The server zeroes the freed blocks, and the iSCSI session recovers.
        require_result(second.call("fd = os.open('/mnt/other', os.O_RDWR | os.O_DIRECT);"
                                   f"{{write_direct(fd, b'X' * 4096, index * {MIB}) for index in range({OTHER_MIB})}}, os.fsync(fd)"), ({4096}, None))
        try:
            print("the write of the first mount returned", first.call("write_direct(fd, b'B' * 4096, 0)", 10))
        except TimeoutError:
            print("the write of the first mount waits")
        print(guest.get_operation_counts())
        actual = second.call(f"b''.join(read_direct(fd, 4096, index * {MIB})[:1] for index in range({OTHER_MIB}))")
except Exception:
    traceback.print_exc()
    sys.exit(2)
report(actual != b"X" * OTHER_MIB, f"the first byte of each MiB of 'other' is {actual!r}")
