package client_test

import (
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// A takeover waits for the fence only on the image's present units, so another unit's answer proves nothing.
func TestEmptySyncChecksItsKeyAtAUnitOfTheImage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 2, ConfigureServer: preventFences})
	host, tap := startTappedHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	for _, unit := range cluster.Units {
		cluster.RunCLI("image", "relocate", file.Name(), "--to", unit.Name)
		file.save(0, secondData)
		expected := tap.getLastPortal()
		file.sync()
		if actual := tap.getLastPortal(); actual != expected {
			t.Errorf("the sync asked the unit at %s, expected the image's unit at %s", actual, expected)
		}
	}
}
