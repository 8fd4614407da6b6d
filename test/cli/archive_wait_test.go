package cli_test

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// A primary whose secondary stops answering serves again only after companion.MaxWait and a change of epoch.
func TestChangeWaitsForAnArchiveThatReturnsAfterMaxWait(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	o.importImage("old", "unit0", generateData(1, mebibyte))
	o.Units[0].Kill()
	result := make(chan error)
	go func() {
		_, err := o.TryCLI("image", "create", "vm1", "--size", "1MiB")
		result <- err
	}()
	time.Sleep(companion.MaxWait + time.Second)
	o.startNodes(o.Units[0])
	require.NoError(t, <-result)
}
