package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// vitastorScheme marks an image that fio reaches through Vitastor's own engine.
const vitastorScheme = "vitastor:"

// vitastorCommitMode is a value of Vitastor's setting immediate_commit.
type vitastorCommitMode string

const (
	// commitAtSync buffers writes in the client until a sync, as an agent does, and then flushes the disks.
	commitAtSync vitastorCommitMode = "none"
	// commitWithoutFlush is the faster mode, which is safe only on a disk without a volatile cache.
	commitWithoutFlush vitastorCommitMode = "all"
)

// startVitastor keeps two copies, unencrypted.
func startVitastor(t *trial, mode vitastorCommitMode) {
	const osdMiB = 1024
	port, configPath := t.findFreePort(), t.getPath("vitastor.conf")
	etcdURL, peerURL := "http://127.0.0.1:"+port, "http://127.0.0.1:"+t.findFreePort()
	t.recordError(os.WriteFile(configPath, fmt.Appendf(nil,
		`{"etcd_address": %q, "osd_network": "127.0.0.1/32", "use_rdma": false, "immediate_commit": %q, "client_enable_writeback": %t}`,
		etcdURL, mode, mode == commitAtSync), 0o600))
	t.startServer("etcd", "--data-dir", t.getPath("etcd"), "--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL, "--max-txn-ops=100000")
	t.waitForPort(port)
	t.startServer("vitastor-mon", "--config_path", configPath, "--enable_prometheus", "0")
	for index := range serverCount {
		path := t.getPath(fmt.Sprint("osd", index))
		t.createZeroedFile(path, osdMiB)
		offsetFlags := strings.Fields(string(t.runCommand("vitastor-disk", "simple-offsets", "--format", "options", path)))
		t.startServer("vitastor-osd", append(offsetFlags, "--config_path", configPath, "--osd_num", strconv.Itoa(index+1),
			"--immediate_commit", string(mode), "--disable_data_fsync", strconv.FormatBool(mode == commitWithoutFlush))...)
	}
	t.waitForOutput(fmt.Sprintf("%d / %[1]d up", serverCount), "vitastor-cli", "--config_path", configPath, "status")
	t.runCommand("vitastor-cli", "--config_path", configPath, "create-pool", "images",
		"--pg_size", "2", "--pg_count", "64", "--failure_domain", "osd", "--immediate_commit", string(mode))
	t.waitForOutput("64 active", "vitastor-cli", "--config_path", configPath, "status")
	for index := range t.imageCount {
		t.runCommand("vitastor-cli", "--config_path", configPath, "create", "--size", fmt.Sprint(t.imageSizeMiB, "M"), fmt.Sprint("image", index))
	}
	t.urls = []string{vitastorScheme + "image{image}"}
}
