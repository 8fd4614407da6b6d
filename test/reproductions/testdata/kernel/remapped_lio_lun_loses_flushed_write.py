#!/usr/bin/python3
"""A guest goes on using a LUN of Linux LIO that leads to another volume, after the leader has taken the unit out of service.

Steps: a guest writes and flushes. The target maps LUN 0 to another volume. 15 s later the guest reads, overwrites and flushes. The mapping is restored.
Expected: those requests wait or fail, a completed flush is not undone, and the other volume is unchanged. --control maps the same volume again.
"""
import traceback
import nbd
from cluster import flush_with_timeout, read_with_timeout, write_with_timeout
from lab import *

TARGET_NAME = "iqn.2003-01.org.linux-iscsi.test:disk"
PREFIX = f"cd /sys/kernel/config/target; core=$PWD/core/fileio_0 group=$PWD/iscsi/{TARGET_NAME}/tpgt_1\n"

try:
    with Lab(f"remapped_lun_{os.getpid()}", mirrored=False) as lab:
        target = Guest(lab, 0).boot()
        print(target.run("modprobe -a configfs crct10dif_generic target_core_file iscsi_target_mod; mount -t configfs configfs /sys/kernel/config\n" + PREFIX + f"""
            mkdir -p /var/target/pr /etc/target/pr $group/lun/lun_0 $group/lun/lun_1 $group/np/{target.address}:3260
            for index in 0 1; do truncate -s 128M /tmp/disk$index; mkdir -p $core/disk$index; cd $core/disk$index
              echo fd_dev_name=/tmp/disk$index,fd_dev_size=134217728,fd_buffered_io=1 > control; echo 1 > enable; echo abc$index > wwn/vpd_unit_serial; done
            cd $group; ln -s $core/disk0 lun/lun_0/disk; echo 0 | tee attrib/authentication attrib/demo_mode_write_protect
            echo 1 | tee attrib/generate_node_acls attrib/cache_dynamic_acls enable"""))
        for command in f"unit add san0 --url iscsi://{target.address}/{TARGET_NAME}/0 --overwrite", "unit drain unit0", "image create vm --size 8M":
            lab.admin(command)
        map_volume = lambda index: target.run(PREFIX + f"rm $group/lun/lun_0/disk; ln -s $core/disk{index} $group/lun/lun_0/disk")
        disk = nbd.NBD()
        disk.connect_uri("nbd+unix:///vm?socket=/run/fencefs/nbd.sock")
        disk.pwrite(b"o" * 4096, 0)
        disk.flush()
        map_volume(0 if "--control" in sys.argv else 1)
        time.sleep(15)
        print(lab.admin("events").splitlines()[-1])
        first_data = read_with_timeout(disk, 8, 0, 3)[1]
        is_saved = write_with_timeout(disk, b"n" * 4096, 0, 3) == "ok" and flush_with_timeout(disk, 3) == "ok"
        map_volume(0)
        lab.wait_until_healthy()
        last_data = read_with_timeout(disk, 8, 0)[1]
        difference = target.run("cmp -n 134217728 /tmp/disk1 /dev/zero")
except Exception:
    traceback.print_exc()
    sys.exit(2)
report(first_data not in (None, b"o" * 8) or is_saved and last_data == b"o" * 8 or bool(difference),
       f"first read: {first_data}; the overwrite was flushed: {is_saved}; last read: {last_data}; other volume: {difference!r}")
