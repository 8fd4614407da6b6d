package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

const (
	cephClusterID = "5f0e7c3a-0000-4000-8000-ffffffffffff"
	cephOSDCount  = 8
	cephOSDMiB    = 2048
)

// cephConfig has one copy of the data, as unmirrored units do. Without the RBD
// cache, Ceph commits every write before it replies.
const cephConfig = `[osd]
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1

[global]
fsid = ` + cephClusterID + `
mon_host = v2:127.0.0.1:%[2]s
run_dir = %[1]s
mon_data = %[1]s/mon
osd_data = %[1]s/osd$id
log_to_file = false
mon_cluster_log_to_file = false
paxos_propose_interval = 0.05
ms_bind_msgr1 = false
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
osd_pool_default_size = 1
osd_crush_chooseleaf_type = 0
bluestore_block_size = %[3]d
bluestore_debug_enforce_settings = ssd
osd_op_num_shards = 2
osd_op_num_threads_per_shard = 1
osd_enable_op_tracker = false
ms_async_op_threads = 1
ms_crc_data = false
rbd_cache = false
rbd_io_scheduler = none
`

const cephLogSubsystems = "ms osd bluestore bluefs bdev rocksdb objecter rbd auth monc mon paxos optracker finisher throttle heartbeatmap perfcounter asok"

func startCeph(t *trial) {
	port := t.findFreePort()
	text := fmt.Appendf(nil, cephConfig, t.directory, port, cephOSDMiB<<20)
	for subsystem := range strings.FieldsSeq(cephLogSubsystems) {
		text = fmt.Appendf(text, "debug_%s = 0/0\n", subsystem)
	}
	t.recordError(os.WriteFile(t.getPath("ceph.conf"), text, 0o600))
	// Debian's Ceph does not link tcmalloc, and is much slower without it.
	t.environment = []string{"CEPH_CONF=" + t.getPath("ceph.conf"),
		"LD_PRELOAD=libtcmalloc_minimal.so.4", "TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES=134217728"}

	t.runCommand("monmaptool", "--create", "--fsid", cephClusterID, "--addv", "a", "[v2:127.0.0.1:"+port+"]", t.getPath("monmap"))
	t.runCommand("ceph-mon", "--mkfs", "-i", "a", "--monmap", t.getPath("monmap"))
	t.startServer("ceph-mon", "-f", "-i", "a")
	t.waitForPort(port)
	for index := range cephOSDCount {
		id, uuid := strconv.Itoa(index), fmt.Sprintf("5f0e7c3a-0000-4000-8000-%012x", index)
		t.recordError(os.Mkdir(t.getPath("osd"+id), 0o700))
		t.runCommand("dd", "if=/dev/zero", "of="+t.getPath("osd"+id+"/block"), "bs=1M", fmt.Sprint("count=", cephOSDMiB), "conv=fsync")
		t.runCommand("ceph", "osd", "new", uuid)
		t.runCommand("ceph-osd", "-i", id, "--mkfs", "--osd-uuid", uuid)
		t.startServer("ceph-osd", "-f", "-i", id)
	}
	// A pool that is created before the last OSD is up can be left with inactive placement groups.
	t.waitUntil(func() error {
		if status := string(t.runCommand("ceph", "osd", "stat")); !strings.Contains(status, fmt.Sprint(cephOSDCount, " up")) {
			return fmt.Errorf("expected %d OSDs up: %s", cephOSDCount, status)
		}
		return nil
	})
	t.runCommand("ceph", "osd", "pool", "create", "rbd", "256", "256")
	t.runCommand("rbd", "pool", "init", "rbd")
	for index := range t.imageCount {
		t.runCommand("rbd", "create", strconv.Itoa(index), "--size", fmt.Sprint(t.imageSizeMiB, "M"), "--image-feature", "layering,exclusive-lock")
	}
	t.urls = []string{rbdScheme + "{image}"}
}
