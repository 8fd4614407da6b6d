package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
)

var resumeOptions = client.OpenOptions{Owner: "vm", Resume: true, ResumeWrites: true}

func (h *testHost) findRetentionFile(pattern string) string {
	h.t.Helper()
	paths, err := filepath.Glob(filepath.Join(h.config.RetentionDirectory, pattern))
	if err != nil || len(paths) != 1 {
		h.t.Fatalf("%s matches %v, error %v; expected one file", pattern, paths, err)
	}
	return paths[0]
}

func TestOwnerWithoutItsLogCannotResume(t *testing.T) {
	cluster := startOneUnit(t)
	for _, damage := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 0) }} {
		host := startRetainingHost(t, cluster)
		lost := host.openFileAs(host.createFile(imageOptions), "vm")
		lost.write(0, firstData)
		path := host.findRetentionFile("*.retained")
		idle, synced := host.openFileAs(host.createFile(imageOptions), "vm"), host.openFileAs(host.createFile(imageOptions), "vm")
		synced.save(0, firstData)
		host.crash()
		require.NoError(t, damage(path))

		for range 2 {
			host.connect()
			_, err := host.Open(newContext(t), lost.Name(), resumeOptions)
			require.ErrorIs(t, err, client.ErrDataLost)
			host.openWithOptions(idle.Name(), resumeOptions).sync()
			host.openWithOptions(synced.Name(), resumeOptions).write(0, secondData)
			host.crash()
		}
	}
}

func TestDeletedRetentionDirectoryIsCreatedAgain(t *testing.T) {
	host := startRetainingHost(t, startOneUnit(t))
	closed, lost := host.openFile(host.createFile(imageOptions)), host.openFileAs(host.createFile(imageOptions), "vm")
	idle := host.openFileAs(host.createFile(imageOptions), "vm")
	closed.save(0, firstData)
	lost.write(0, firstData)
	require.NoError(t, os.RemoveAll(host.config.RetentionDirectory))
	require.NoError(t, closed.Close(newContext(t)))
	idle.write(0, secondData)
	host.findRetentionFile("history.json")
	host.crash()

	host.connect()
	host.openWithOptions(idle.Name(), resumeOptions).requireData(0, secondData)
	_, err := host.Open(newContext(t), lost.Name(), resumeOptions)
	require.ErrorIs(t, err, client.ErrDataLost)
}
