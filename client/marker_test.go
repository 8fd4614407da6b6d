package client_test

import (
	"os"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
)

// A retention directory on a disk is not flushed, so a power loss can undo both the creation of a log and the removal of its marker.
func TestSyncMarkerOfAnEarlierBootProvesNothing(t *testing.T) {
	host := startRetainingHost(t, startOneUnit(t))
	file := host.openFileAs(host.createFile(imageOptions), "vm")
	markerPath := host.findRetentionFile("*.synced")
	file.write(0, firstData)
	host.crash()
	require.NoError(t, os.Remove(host.findRetentionFile("*.retained")))
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))

	host.connect()
	client.SimulateReboot(host.Client)
	_, err := host.Open(newContext(t), file.Name(), resumeOptions)
	require.ErrorIs(t, err, client.ErrDataLost)
}
