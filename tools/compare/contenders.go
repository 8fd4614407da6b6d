package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/localcluster"
)

var contendersByName = map[string]func(*trial){
	"fencefs":                        newFencefsContender(),
	"fencefs-nbd":                    newFencefsContender("--interface=nbd"),
	"fencefs-vhost-user":             newFencefsContender("--interface=vhost-user"),
	"fencefs-mirrored-nbd":           newFencefsContender("--interface=nbd", "--unit-replicas=2", "--unit-engine=ring"),
	"fencefs-mirrored-vhost-user":    newFencefsContender("--interface=vhost-user", "--unit-replicas=2", "--unit-engine=ring"),
	"fencefs-agent":                  startFencefsAgents,
	"nbdkit":                         startNbdkit,
	"qemu-nbd":                       startQEMUNBD,
	"qemu-storage-daemon":            func(t *trial) { startQEMUStorageDaemons(t, "nbd") },
	"qemu-storage-daemon-vhost-user": func(t *trial) { startQEMUStorageDaemons(t, "vhost-user-blk") },
	"tgt":                            startBufferedTgt,
	"tgt-direct":                     func(t *trial) { startTgt(t, "16", "--bstype", "rdwr", "--bsoflags", "direct") },
	"ceph-rbd":                       startCeph,
}

// newFencefsContender leaves the cluster to the generator.
func newFencefsContender(benchFlags ...string) func(*trial) {
	return func(t *trial) { t.stopSignal, t.benchFlags = syscall.SIGTERM, benchFlags }
}

func startFencefsAgents(t *trial) {
	t.stopSignal = syscall.SIGTERM
	t.startServer(*binaryPath, "up", "--dir", t.directory, "--units", strconv.Itoa(serverCount), "--hosts", strconv.Itoa(t.imageCount))
	var manifest localcluster.Manifest
	t.waitUntil(func() error {
		data, err := os.ReadFile(t.getPath("cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(data, &manifest)
	})
	for index := range t.imageCount {
		t.runCommand(*binaryPath, "--config", manifest.AdminConfigPath, "image", "create", strconv.Itoa(index), "--size", fmt.Sprint(t.imageSizeMiB, "MiB"))
	}
	for _, node := range manifest.Nodes {
		if node.Role == localcluster.RoleAgent {
			t.urls = append(t.urls, "nbd+unix:///{image}?socket="+node.NBDSocket)
		}
	}
}

// startNbdkit uses one thread per connection, which is faster than the default pool.
func startNbdkit(t *trial) {
	for index := range t.imageCount {
		t.createSparseFile(index, t.imageSizeMiB)
	}
	for range serverCount {
		port := t.findFreePort()
		t.startServer("nbdkit", "--foreground", "--ipaddr", "127.0.0.1", "--port", port, "--threads", "1", "file", "dir="+t.directory)
		t.waitForPort(port)
		t.urls = append(t.urls, "nbd://127.0.0.1:"+port+"/{image}")
	}
}

func startQEMUNBD(t *trial) {
	for index := range t.imageCount {
		port := t.findFreePort()
		t.startServer("qemu-nbd", "--bind", "127.0.0.1", "--port", port, "--format", "raw", "--persistent", "--shared", "0",
			"--cache", "none", "--aio", "native", t.createSparseFile(index, t.imageSizeMiB))
		t.waitForPort(port)
		t.urls = append(t.urls, "nbd://127.0.0.1:"+port+"/")
	}
}

// startQEMUStorageDaemons runs qemu-nbd's server with many exports per process.
// It uses Unix sockets, because over TCP that server delays replies by 40 ms.
func startQEMUStorageDaemons(t *trial, exportType string) {
	for serverIndex := range serverCount {
		socketPath, pidPath := t.getPath(fmt.Sprint(serverIndex, ".nbd")), t.getPath(fmt.Sprint(serverIndex, ".pid"))
		arguments := []string{"--pidfile", pidPath, "--nbd-server", "max-connections=0,addr.type=unix,addr.path=" + socketPath}
		for index := serverIndex; index < t.imageCount; index += serverCount {
			address := fmt.Sprint("name=", index)
			if exportType != "nbd" {
				address = "addr.type=unix,addr.path=" + t.getPath(fmt.Sprint(index, ".sock"))
			}
			arguments = append(arguments,
				"--blockdev", fmt.Sprintf("driver=file,node-name=n%d,cache.direct=on,aio=native,filename=%s", index, t.createSparseFile(index, t.imageSizeMiB)),
				"--export", fmt.Sprintf("type=%s,id=e%[2]d,node-name=n%[2]d,writable=on,%s", exportType, index, address))
		}
		t.startServer("qemu-storage-daemon", arguments...)
		t.waitUntil(func() error { // The PID file is written after the last export.
			_, err := os.Stat(pidPath)
			return err
		})
		t.urls = append(t.urls, "nbd+unix:///{image}?socket="+socketPath)
	}
	if exportType != "nbd" {
		t.urls = []string{"vhost-user://" + t.getPath("{image}.sock")}
	}
}

// startBufferedTgt uses the aio backing store only on tmpfs: it is the fastest, but never flushes.
func startBufferedTgt(t *trial) {
	var filesystem unix.Statfs_t
	t.recordError(unix.Statfs(t.directory, &filesystem))
	backingStore := "rdwr"
	if filesystem.Type == unix.TMPFS_MAGIC {
		backingStore = "aio"
	}
	startTgt(t, "1", "--bstype", backingStore)
}

func startTgt(t *trial, threadCount string, backingStoreFlags ...string) {
	const targetName, firstControlPort = "iqn.2027-01.test:compare", 7100
	t.environment = []string{"TGT_IPC_SOCKET=" + t.getPath("control")}
	for index := range serverCount {
		port, controlPort := t.findFreePort(), strconv.Itoa(firstControlPort+index)
		t.startServer("tgtd", "--foreground", "--control-port", controlPort, "--nr_iothreads", threadCount, "--iscsi", "portal=127.0.0.1:"+port)
		t.waitUntil(func() error {
			return t.newCommand("tgtadm", []string{"-C", controlPort, "--mode", "system", "--op", "show"}).Run()
		})
		configure := func(arguments ...string) {
			t.runCommand("tgtadm", append([]string{"-C", controlPort, "--lld", "iscsi", "--tid", "1"}, arguments...)...)
		}
		configure("--mode", "target", "--op", "new", "--targetname", targetName)
		configure(append([]string{"--mode", "logicalunit", "--op", "new", "--lun", "1",
			"--backing-store", t.createSparseFile(index, t.imageCount/serverCount*t.imageSizeMiB)}, backingStoreFlags...)...)
		configure("--mode", "target", "--op", "bind", "--initiator-address", "127.0.0.1")
		t.urls = append(t.urls, "iscsi://127.0.0.1:"+port+"/"+targetName+"/1")
	}
}
