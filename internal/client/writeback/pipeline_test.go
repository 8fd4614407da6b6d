package writeback

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/client/layout"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/retention"
)

// testDriver is a pipeline and the effects that it has in flight.
type testDriver struct {
	Pipeline[int]
	commands  []*extentio.Command
	commits   []*Batch[int]
	syncCount int // Completed.
}

func (d *testDriver) NewCompleter(batch *Batch[int]) initiator.Completer {
	return initiator.CompleterFunc(func(*initiator.Command, error) { d.FinishCommand(batch, OutcomeSucceeded) })
}

func (d *testDriver) EnqueueCommands(commands []*extentio.Command) {
	d.commands = append(d.commands, commands...)
}

func (d *testDriver) StartCommit(batch *Batch[int], _ []base.FileRange, _ base.FileOffset) {
	d.commits = append(d.commits, batch)
}

func (d *testDriver) CompleteWaiter(int, error) { d.syncCount++ }

func (d *testDriver) finishCommands() {
	for _, command := range d.commands {
		command.Completer.Complete(&command.Command, nil)
	}
}

func (d *testDriver) requireCounts(t *testing.T, commitCount, syncCount int) {
	t.Helper()
	if len(d.commits) != commitCount || d.syncCount != syncCount {
		t.Fatalf("%d commits sent and %d syncs completed, expected %d and %d", len(d.commits), d.syncCount, commitCount, syncCount)
	}
}

// startFirstWrite writes and syncs the first block, which is a new extent, of a file of the given size.
func startFirstWrite(t *testing.T, size base.FileOffset) *testDriver {
	d, cache, block := &testDriver{}, &layout.Cache{}, base.FileRange{End: base.BlockSize}
	cache.Merge(&layout.Call{}, extentio.Map{{Range: block, Unit: 1, State: base.InvalidData}})
	log, err := retention.Create("", 1, retention.MaxRecordSize, nil)
	require.NoError(t, err)
	d.Initialize(d, cache, size, retention.MaxRecordSize)
	d.SetLog(log)
	t.Cleanup(func() { require.NoError(t, d.CloseLog()) })
	plan, _ := cache.PlanMutation(block, layout.AccessWrite)
	require.NoError(t, d.Append(plan, make([]byte, base.BlockSize), 0))
	d.Sync(0)
	return d
}

func TestSyncWaitsForTheFlushAndForTheCommitBesideIt(t *testing.T) {
	d := startFirstWrite(t, base.BlockSize)
	d.requireCounts(t, 1, 0)
	d.FinishCommit(d.commits[0], OutcomeSucceeded)
	d.requireCounts(t, 1, 0)
	d.finishCommands()
	d.requireCounts(t, 1, 1)

	d = startFirstWrite(t, base.BlockSize)
	d.FinishCommit(d.commits[0], OutcomeRejected)
	d.finishCommands()
	d.requireCounts(t, 2, 0)
	d.FinishCommit(d.commits[1], OutcomeSucceeded)
	d.requireCounts(t, 2, 1)
}

func TestNewSizeIsCommittedAfterTheFlush(t *testing.T) {
	d := startFirstWrite(t, 0)
	d.requireCounts(t, 0, 0)
	d.finishCommands()
	d.requireCounts(t, 1, 0)
	d.FinishCommit(d.commits[0], OutcomeSucceeded)
	d.requireCounts(t, 1, 1)
}
