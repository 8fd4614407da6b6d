#!/usr/bin/python3
"""Another host's write layout drops a completed, unsynced write, although that host writes nothing.

Steps: the unit's disk is full. A Go client on host0 completes a write to an ordinary file, and its sync fails, so it retires its key.
host1 gets a write layout of that block, and returns it. The disk gets space.
Expected: host0's sync saves its write. --control requests no layout.
"""
import nfs
from cluster import Cluster, wait_until
from failed_write_drops_other_hosts_write import set_disk_full
from go_client import dial_host, run_main


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB", "--fault-injection") as cluster:
        writer, session = dial_host(cluster, "host0"), nfs.connect_host(cluster, "host1")
        writer.require("create", name="file", shared=True, length=65536)
        writer.require("open", "file", "file")
        file_id, stateid = session.open_file(b"file", create=False)
        set_disk_full(cluster, True)
        writer.require("write", "file", data=b"1" * 4096)
        assert writer.call("sync", "file").error == "ErrWriteRejected"
        operations = (nfs.encode_layoutget(stateid, nfs.IOMODE_WRITE, 0, 4096, 4096),
                      nfs.encode_layoutreturn(nfs.CURRENT_STATEID, nfs.IOMODE_ANY, 0, nfs.ALL_ONES))
        assert is_control or wait_until(lambda: session.run_on_file(file_id, *operations)[0] == 0, 30)
        set_disk_full(cluster, False)
        reply = writer.call("sync", "file")
        print("host0's sync:", reply)
        assert reply.error in ("ok", "ErrDataLost")
        return reply.error == "ErrDataLost"


run_main(main)
