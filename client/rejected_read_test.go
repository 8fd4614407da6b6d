package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
)

// The rejected records cover the whole read, so only the confirmation of the key can reveal the fence (safety rule 12).
func TestFencedHostDoesNotReadItsRejectedWrites(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	rejectOverwrite(t, cluster, file)
	file.requireData(0, secondData)
	other := startHost(t, cluster, client.Config{}).openDestination(file.Name())
	host.isolate()
	host.fence()
	require.NoError(t, other.Discard(newContext(t), 0, blockSize))

	actual := make([]byte, blockSize)
	waitForRead := file.start(client.Request{Operation: client.OperationRead, Data: actual})
	time.Sleep(100 * time.Millisecond) // A read that needs no server would complete meanwhile.
	host.reconnect()
	if err := waitForRead(); err == nil {
		requireEqualBytes(t, 0, actual, make([]byte, blockSize))
	} else if !errors.Is(err, client.ErrOwnershipLost) && !errors.Is(err, client.ErrDataLost) {
		t.Fatalf("the read returned %v, expected ErrOwnershipLost or ErrDataLost", err)
	}
}
