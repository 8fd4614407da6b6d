package client_test

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/require"
)

// The server commits the creation, and answers ERR_DELAY once it has waited companion.MaxWait for the archive.
func TestRepeatedCreationDoesNotFindItsOwnFile(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	host.openFile(host.createFile(imageOptions)).save(0, firstData)
	cluster.Units[0].Kill()
	results, ctx := make(chan error, 2), newContext(t)
	for _, options := range []client.CreateOptions{imageOptions, sharedOptions} {
		go func() { results <- host.Create(ctx, newName("file"), options) }()
	}
	time.Sleep(companion.MaxWait + time.Second)
	cluster.StartNode(cluster.Units[0])
	for range cap(results) {
		require.NoError(t, <-results)
	}
}
