package cli_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// newLogPair returns a cluster of one pair with the log engine, whose image vm1 holds data.
func newLogPair(t *testing.T, data []byte) operator {
	o := newLogCluster(t, 1, 2)
	o.importImage("vm1", "unit0", data)
	return o
}

func (o operator) corruptImageBlock(t *testing.T, replica *localcluster.Node, index int) {
	state := o.readState()
	file, err := state.Lookup(metadata.RootID, "vm1")
	require.NoError(t, err)
	extent := state.MapExtents(file, base.NewRange(base.FileOffset(index*base.BlockSize), base.BlockSize), 0)[0]
	require.NoError(t, control.FaultClient{MetricsURL: replica.MetricsURL}.Corrupt(t.Context(), extent.StorageRange()))
}

func TestConversionRepairsAReplicaBeforeItEmptiesTheOther(t *testing.T) {
	data := generateData(1, mebibyte)
	o := newLogPair(t, data)
	primary, secondary := o.getReplicas()
	o.corruptImageBlock(t, primary, 0)
	o.corruptImageBlock(t, secondary, 100)
	o.RunCLI("unit", "convert", "unit0")
	requireImageContents(t, o.CLI, "vm1", data)

	for _, replica := range o.Units { // Their store_engine is still "log".
		replica.Kill()
		o.StartNode(replica)
		o.RequireHealthy()
	}
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestConversionEmptiesNoReplicaWhileABlockIsUnreadable(t *testing.T) {
	o := newLogPair(t, generateData(1, mebibyte))
	for _, replica := range o.Units {
		o.corruptImageBlock(t, replica, 0)
	}
	command := o.StartCLI("unit", "convert", "unit0")
	command.WaitForOutput("waiting to retry after a failure of replica unit0a: read ")
	o.RunCLI("unit", "convert", "unit0", "--cancel")
	command.WaitForOutput("was cancelled")
	require.Equal(t, o.readState().ListUnits()[0].Mirror.Epoch, 1)
}
