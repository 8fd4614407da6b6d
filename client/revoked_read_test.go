package client_test

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// The server has authorized the READ before the guest's first write revokes its reader.
func TestReadThroughTheServerFailsIfItsReaderIsRevokedMeanwhile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, ConfigureServer: preventFences})
	guestHost, readerHost := startHost(t, cluster, client.Config{DisableDirectIO: true}), startHost(t, cluster, client.Config{DisableDirectIO: true})
	name := guestHost.createFile(imageOptions)
	earlierWriter := guestHost.openFile(name)
	earlierWriter.save(0, slices.Concat(firstData, firstData))
	require.NoError(t, earlierWriter.Close(newContext(t)))
	guest := guestHost.openWithOptions(name, client.OpenOptions{Guest: true})
	reader := readerHost.openWithOptions(name, client.OpenOptions{RequireConsistentReads: true})
	reader.requireData(0, firstData)

	setUnitFaults(t, cluster, control.Faults{IsQueueHeld: true})
	waitForRead := reader.start(client.Request{Operation: client.OperationRead, Data: make([]byte, blockSize)})
	testcluster.WaitUntil(t, "the READ is held", func() bool { return getCounters(t, cluster.Units[0]).HeldCommandCount > 0 })
	waitForWrite := guest.startWrite(blockSize, secondData)
	testcluster.WaitUntil(t, "the reader is revoked", func() bool {
		attachments := testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: name}).Attachments
		return slices.ContainsFunc(attachments, func(a admin.Attachment) bool { return a.Host == readerHost.name && a.State == "barred" })
	})
	setUnitFaults(t, cluster, control.Faults{})
	require.NoError(t, waitForWrite())
	require.ErrorIs(t, waitForRead(), client.ErrOwnershipLost)
}
