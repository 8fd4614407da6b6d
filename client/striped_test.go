package client_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const stripeSize = 4 * mebibyte

// createStripedFile creates a file whose first stripe goes to its home unit. The former follows from the file's
// id, and the latter from the units' free space, which differs while only one of them has the archive.
func createStripedFile(t *testing.T, cluster *testcluster.Cluster, name string, isShared bool) {
	units := testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{}).Units
	slices.SortFunc(units, func(a, b admin.Unit) int { return cmp.Compare(a.ID, b.ID) })
	testcluster.WaitUntil(t, "the first stripe lies on the home unit", func() bool {
		testcluster.CallAdmin(cluster, admin.CreateImage, admin.CreateImageRequest{Name: name, SizeBytes: 1 << 30, IsStriped: true, IsShared: isShared})
		file := testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: name})
		if file.HomeUnit == units[int(file.ID)%len(units)].Name {
			return true
		}
		testcluster.CallAdmin(cluster, admin.DeleteImage, admin.DeleteImageRequest{Name: name})
		return false
	})
}

// openStripedImage returns an image on two units whose first stripe is saved on its home unit.
func openStripedImage(t *testing.T) (*testHost, *commandTap, testFile) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 2, ConfigureServer: preventFences})
	createStripedFile(t, cluster, "striped", false)
	host, tap := startTappedHost(t, cluster, client.Config{})
	file := host.openFile("striped")
	file.save(0, firstData)
	return host, tap, file
}

func TestFreedRangeIsConfirmedByTheHomeUnit(t *testing.T) {
	_, tap, file := openStripedImage(t)
	file.save(stripeSize, firstData) // No login runs in the background after it.
	file.save(0, firstData)
	homePortal := tap.getLastPortal()
	for range 3 { // The third discard is deferred.
		file.save(stripeSize, firstData)
		if tap.getLastPortal() == homePortal {
			t.Fatal("the second stripe is on the home unit")
		}
		require.NoError(t, file.Discard(newContext(t), stripeSize, stripeSize))
	}
	testcluster.WaitUntil(t, "the deferred range is freed", func() bool { return !client.ExpireDeferredDiscards(file.File) })
	file.requireData(stripeSize, make([]byte, blockSize))
	if portal := tap.getLastPortal(); portal != homePortal {
		t.Errorf("the read of the hole checked the key at %s, which the image has left; expected %s", portal, homePortal)
	}
}

func TestWriteThroughFailsIfAPartIsRejected(t *testing.T) {
	host, _, source := openStripedImage(t)
	cluster := host.cluster
	startHost(t, cluster, client.Config{}).openDestination(source.Name())
	source.save(0, firstData)
	for _, unit := range cluster.Units {
		isHome := unit.Name == testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: source.Name()}).HomeUnit
		require.NoError(t, control.FaultClient{MetricsURL: unit.MetricsURL}.SetFaults(newContext(t), control.Faults{IsDiskFull: isHome}))
	}

	host.serverGate.Hold() // The second half waits for its extent, while the other write's flush sends the first.
	waitForWrite := source.start(newWrite(stripeSize-blockSize, slices.Concat(secondData, thirdData)))
	waitForOtherWrite := source.start(newWrite(0, secondData))
	testcluster.WaitUntil(t, "the first half is rejected", func() bool { return client.HasRejectedWrites(source.File) })
	host.serverGate.Release()
	require.ErrorIs(t, waitForOtherWrite(), client.ErrWriteRejected)
	require.ErrorIs(t, waitForWrite(), client.ErrWriteRejected)
}

// An operator can remove a home unit without storage of the file while it still serves a fenced host.
func TestHomeUnitAloneConfirmsNoHoleOfAFileWithData(t *testing.T) {
	cluster := startOneUnit(t)
	host, tap := startTappedHost(t, cluster, client.Config{})
	name := host.createFile(sharedOptions)
	writer := startHost(t, cluster, client.Config{}).openFile(name)
	writer.save(0, firstData)
	require.NoError(t, writer.Close(newContext(t)))
	file := host.openFile(name)
	file.requireData(32*mebibyte, make([]byte, blockSize))
	if count := len(tap.listCommands(scsi.OpRead16)); count != 0 {
		t.Errorf("the read of a hole sent %d commands to the home unit, expected a call to the server", count)
	}
	file.requireData(0, firstData)
	host.serverGate.Hold()
	file.requireData(32*mebibyte, make([]byte, blockSize))
}

func TestSyncOfAZeroedHoleIsConfirmedByAUnitWithStorage(t *testing.T) {
	_, tap, file := openStripedImage(t)
	file.save(stripeSize, firstData)
	require.NoError(t, file.Discard(newContext(t), 0, stripeSize))
	require.NoError(t, file.WriteZeroes(newContext(t), 8*stripeSize, blockSize))
	readCount := len(tap.listCommands(scsi.OpRead16))
	file.sync()
	if len(tap.listCommands(scsi.OpRead16)) == readCount {
		t.Error("the sync only flushed the home unit, expected a key check")
	}
}
