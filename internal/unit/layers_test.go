package unit_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

const snapshotHandle, headHandle base.LayerHandle = 1, base.MaxLayerHandle

var layerRows = []base.LayerRow{
	{Handle: snapshotHandle, File: 9, Generation: 1, State: base.LayerLive},
	{Handle: headHandle, Parent: snapshotHandle, File: 9, Generation: 2, State: base.LayerLive},
}

func getLayerBlock(handle base.LayerHandle, blockIndex int) int {
	return int(handle.GetAddress(0)/base.BlockSize) + blockIndex
}

func (s session) createLayers() {
	s.t.Helper()
	require.NoError(s.t, s.SetLayers(s.t.Context(), layerRows))
	require.NoError(s.t, s.runCommand(newFlush()))
}

func restartPrimary(u *unittest.Unit) {
	stopped := getPrimary(u)
	stopped.Stop()
	u.Converge()
	stopped.Start()
	u.Converge()
}

func TestLayeredWritesAreRedirected(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	leader, host := reserveUnit(t, u), registerKey(t, u, 1)
	host.saveBlocks(0, 4, 1)
	requireError(t, host.runCommand(newRead(getLayerBlock(headHandle, 0), 1)), scsi.SenseUnknownLayer.Err())
	leader.createLayers()

	host.saveBlocks(getLayerBlock(headHandle, 1), 1, 2)
	require.NoError(t, host.runCommand(newDiscard(getLayerBlock(headHandle, 2), 1)))
	for blockIndex, expected := range []byte{1, 2, 0, 1} {
		host.requireBlocks(getLayerBlock(headHandle, blockIndex), 1, expected)
	}
	host.requireBlocks(getLayerBlock(snapshotHandle, 0), 4, 1)
	host.requireBlocks(0, 4, 1)
	changed, err := host.CompareLayers(t.Context(), snapshotHandle, headHandle, base.DeviceRange{End: 4 << 20})
	require.NoError(t, err)
	require.Equal(t, changed, []base.DeviceRange{{Start: base.BlockSize, End: 3 * base.BlockSize}})

	require.NoError(t, leader.runCommand(newDiscard(0, 4)))
	host.requireBlocks(getLayerBlock(headHandle, 0), 4, 0)
}

func TestLayerAreaIsNotAddressable(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	leader, blockCount := reserveUnit(t, u), int(getPrimary(u).Settings.Size/base.BlockSize)
	leader.createLayers()
	require.Equal(t, u.GetStatus(0).SizeBytes, uint64(getPrimary(u).Settings.Size))
	for _, handle := range []base.LayerHandle{base.PlainHandle, headHandle} {
		leader.saveBlocks(getLayerBlock(handle, blockCount-1), 1, 1)
		requireError(t, leader.runCommand(newWrite(getLayerBlock(handle, blockCount-1), 2, 1)), scsi.SenseLBAOutOfRange.Err())
	}
	requireError(t, leader.runCommand(newRead(getLayerBlock(headHandle, 0)+getLayerBlock(1, 0), 1)), scsi.SenseLBAOutOfRange.Err())
}

func TestLayerCommandsObeyTheReservation(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	leader, host, unregistered := reserveUnit(t, u), registerKey(t, u, 1), logIn(t, u, 2)
	requireError(t, host.SetLayers(t.Context(), layerRows), scsi.ErrReservationConflict)
	leader.createLayers()
	_, err := unregistered.CompareLayers(t.Context(), snapshotHandle, headHandle, base.DeviceRange{End: base.BlockSize})
	requireError(t, err, scsi.ErrReservationConflict)

	heldWrite := holdWrite(t, u, host, getLayerBlock(headHandle, 0))
	cdb, parameters := scsi.LayerCommand{Action: scsi.ActionSetLayers, Rows: []base.LayerRow{{Handle: 5, File: 5, State: base.LayerLive}}}.Encode()
	heldChange := leader.startCommand(&initiator.Command{CDB: cdb, Output: parameters})
	waitForCounters(t, getPrimary(u), func(c control.Counters) bool { return c.HeldCommandCount == 2 })
	u.Term++
	u.Converge()
	successor := registerKey(t, u, base.LeaderKey(u.Term))
	require.NoError(t, successor.preemptKey(leader.key))
	require.NoError(t, successor.preemptKey(host.key))
	requireError(t, <-heldWrite, scsi.ErrTaskAborted)
	requireError(t, <-heldChange, scsi.ErrTaskAborted)
	clearFaults(t, u)
	successor.requireBlocks(getLayerBlock(headHandle, 0), 1, 0)
	_, rows, err := successor.GetLayers(t.Context())
	require.NoError(t, err)
	require.Equal(t, rows, layerRows)
}

// Each replica serves twice, so a cache from its first period as the primary would show.
func TestLayersSurviveFailoversToALargerReplica(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	reserveUnit(t, u).createLayers()
	larger := u.Processes[1-u.Record.PrimaryIndex]
	larger.Stop()
	larger.Settings.DataDirectory, larger.Settings.Size = t.TempDir(), larger.Settings.Size+64*config.MiB
	larger.Start()
	u.Converge()
	for round := range 4 {
		registerKey(t, u, 1).saveBlocks(getLayerBlock(headHandle, round), 1, byte(round+1))
		restartPrimary(u)
		host := logIn(t, u, 1)
		for blockIndex := range round + 1 {
			host.requireBlocks(getLayerBlock(headHandle, blockIndex), 1, byte(blockIndex+1))
		}
		host.Close()
	}
}

func TestEmptyReplicaReceivesTheLayers(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	leader := reserveUnit(t, u)
	leader.createLayers()
	leader.saveBlocks(getLayerBlock(headHandle, 0), 8, 1)
	wipeDisk(t, u.Processes[1-u.Record.PrimaryIndex])
	u.Converge()
	restartPrimary(u)
	registerKey(t, u, 1).requireBlocks(getLayerBlock(headHandle, 0), 8, 1)
}
