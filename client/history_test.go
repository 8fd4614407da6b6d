package client_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func startResumableHost(t *testing.T) *testHost {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, ConfigureServer: preventFences})
	return startHost(t, cluster, client.Config{Instance: "guests", RetentionDirectory: t.TempDir(), HoldTimeout: time.Hour})
}

// backUp returns a function that restores the backup.
func backUp(t *testing.T, cluster *testcluster.Cluster) (restore func()) {
	path, server := filepath.Join(t.TempDir(), "backup"), cluster.Servers[0]
	cluster.RunCLI("backup", path)
	return func() {
		server.Kill()
		require.NoError(t, server.Wipe())
		cluster.RunCLI("server", "restore", path, "--config", server.ConfigPath)
		cluster.StartAll()
	}
}

func requireDataLost(t *testing.T, operation string, err error) {
	t.Helper()
	if !errors.Is(err, client.ErrDataLost) {
		t.Errorf("%s returned %v, expected ErrDataLost", operation, err)
	}
}

func TestRestoreFailsEveryOpenFile(t *testing.T) {
	h, saved := startResumableHost(t), newRandomBytes(1, blockSize)
	names := []string{h.createFile(client.CreateOptions{Size: mebibyte}), h.createFile(client.CreateOptions{Size: mebibyte, Shared: true})}
	for _, name := range names {
		file := h.openFile(name)
		file.save(0, saved)
		require.NoError(t, file.Close(newContext(t)))
	}
	restore, history := backUp(t, h.cluster), h.HistoryID()

	// The restored state knows none of these opens.
	var files []*client.File
	for _, name := range names {
		writer := h.openFile(name)
		if name == names[0] { // A write to the ordinary file would be saved.
			writer.write(0, newRandomBytes(2, blockSize))
		}
		reader, err := h.Open(newContext(t), name, client.OpenOptions{ReadOnly: true})
		require.NoError(t, err)
		files = append(files, writer.File, reader)
	}
	restore()
	testcluster.WaitUntil(t, "the client adopts the restored history", func() bool { return !h.IsInHistory(history) })

	for _, name := range names {
		h.openFile(name).requireData(0, saved)
	}
	for _, file := range files {
		_, err := file.ReadAt(make([]byte, blockSize), 0)
		requireDataLost(t, "a read", err)
		_, err = file.WriteAt(saved, 0)
		requireDataLost(t, "a write", err)
		requireDataLost(t, "a sync", file.Sync(newContext(t)))
		requireDataLost(t, "a close", file.Close(newContext(t)))
	}
}

func TestRestoreVoidsTheRetainedWritesOfAnEarlierProcess(t *testing.T) {
	h, saved := startResumableHost(t), newRandomBytes(1, blockSize)
	var filesOpenAtBackup []testFile
	var names []string
	for index := range 4 {
		name := h.createFile(client.CreateOptions{Size: mebibyte})
		file := h.openFileAs(name, "guest")
		file.save(0, saved)
		names = append(names, name)
		if index < 2 {
			filesOpenAtBackup = append(filesOpenAtBackup, file)
			continue
		}
		require.NoError(t, file.Close(newContext(t)))
		require.NoError(t, h.Detach(newContext(t), name, "guest"))
	}
	restore := backUp(t, h.cluster)
	for _, file := range append(filesOpenAtBackup, h.openFileAs(names[2], "guest"), h.openFileAs(names[3], "guest")) {
		file.write(0, newRandomBytes(2, blockSize))
	}
	h.crash()
	restore()
	h.reconnect()
	h.connect()
	for _, name := range names {
		_, err := h.Open(newContext(t), name, client.OpenOptions{Owner: "guest", Resume: true})
		if !errors.Is(err, client.ErrDataLost) && !errors.Is(err, client.ErrOwnershipLost) {
			t.Errorf("resuming the owner of %s returned %v, expected ErrDataLost or ErrOwnershipLost", name, err)
		}
		h.openFile(name).requireData(0, saved)
	}
}

func TestRetainedWritesWaitForTheirOwnCluster(t *testing.T) {
	h, unsynced := startResumableHost(t), newRandomBytes(1, blockSize)
	name := h.createFile(client.CreateOptions{Size: mebibyte})
	h.openFileAs(name, "guest").write(0, unsynced)
	h.crash()
	h.reconnect()

	h.cluster.FoundOnEmptyDisks()
	ctx, cancel := context.WithCancel(newContext(t))
	result := make(chan error, 1)
	go func() {
		_, err := client.Dial(ctx, h.config)
		result <- err
	}()
	h.cluster.WaitForWarning("host " + h.name + " waits for history")
	cancel()
	if err := <-result; err == nil || !strings.Contains(err.Error(), "context canceled") {
		t.Fatalf("Dial beside another cluster returned %v, expected it to wait", err)
	}

	h.cluster.RestartWithDisks((*localcluster.Node).RevealDisk, slices.Concat(h.cluster.Servers, h.cluster.Units)...)
	h.connect()
	file := h.openFileAs(name, "guest")
	file.sync()
	file.requireData(0, unsynced)
}
