package client_test

import (
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
)

// corruptStamp makes the block of the host's stamps unreadable. That is the last which it has written.
func (f *targetFixture) corruptStamp() {
	tap := &commandTap{}
	require.NoError(f.t, f.host.Close(newContext(f.t)))
	f.host.config.DialUnit = tap.wrapDialer(f.host.config.DialUnit)
	f.host.connect()
	f.file = f.host.openFile("vm")
	f.file.save(0, firstData)
	writes := tap.listCommands(scsi.OpWrite16)
	address, _ := writes[len(writes)-1].CDB().AddressAndLength()
	require.NoError(f.t, f.targets[0].Faults.Corrupt(newContext(f.t), base.NewRange(base.DeviceOffset(address*base.SectorSize), base.BlockSize)))
}

func TestHostReplacesItsUnreadableStamp(t *testing.T) {
	f := newTargetFixture(t, 1, client.Config{})
	f.corruptStamp()
	f.host.dropConnections()
	f.file.save(0, secondData)
	oldDirectories := f.copyDisks()
	f.file.save(0, thirdData)
	f.requireRefusal(oldDirectories, thirdData)
}

// The copy has the unreadable block, which the next flush replaces.
func TestOldTargetWithAnUnreadableStampWaits(t *testing.T) {
	f := newTargetFixture(t, 1, client.Config{})
	f.corruptStamp()
	oldDirectories := f.copyDisks()
	f.file.save(0, secondData)
	currentDirectories := f.restartTargets(oldDirectories)
	f.host.waitUntilAwaited()
	f.restartTargets(currentDirectories)
	f.file.requireData(0, secondData)
}

func TestRestartedTargetNeedsTrustIfAStampIsUnreadable(t *testing.T) {
	for name, endLayout := range map[string]func(*targetFixture){
		"returned": func(f *targetFixture) { require.NoError(f.t, f.file.Close(newContext(f.t))) },
		"fenced": func(f *targetFixture) {
			f.host.crash()
			f.host.fence()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTargetFixture(t, 1, client.Config{})
			f.corruptStamp()
			endLayout(f)
			require.NoError(t, f.cluster.Servers[0].Pause())
			f.restartTargets([]string{f.targets[0].Settings.DataDirectory})
			f.cluster.WaitForWarning(f.host.name)
			f.cluster.RunCLI("recover", "--apply")
			startHost(t, f.cluster, client.Config{}).openReadOnly("vm").requireData(0, firstData)
		})
	}
}
