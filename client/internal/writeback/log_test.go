package writeback

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/retention"
)

const (
	testCapacity = 4 << 20
	// Unit 1 has the blocks before blocksPerUnit, unit 2 as many more, and unit 3 is the home of the hole behind them.
	blocksPerUnit = 1024
)

var testExtents = extentio.Map{
	{Range: newBlocks(0, blocksPerUnit), Unit: 1, State: base.ReadWriteData},
	{Range: newBlocks(blocksPerUnit, blocksPerUnit), Unit: 2, State: base.ReadWriteData},
	{Range: newBlocks(2*blocksPerUnit, blocksPerUnit), Unit: 3, State: base.NoneData},
}

func newBlocks(index, count int) base.FileRange {
	return base.NewRange(base.FileOffset(index*base.BlockSize), uint64(count*base.BlockSize))
}

// testLog's waiters are the values of End at their syncs.
type testLog struct {
	Log[retention.Sequence]
	t *testing.T
}

func newTestLog(t *testing.T) *testLog {
	records, err := retention.Create("", 1, testCapacity, nil)
	require.NoError(t, err)
	l := &testLog{NewLog[retention.Sequence](testCapacity, nil), t}
	l.Open(records)
	t.Cleanup(func() { require.NoError(t, l.Close()) })
	return l
}

// write appends a record whose bytes are value, or a zeroing if that is 0.
func (l *testLog) write(blocks base.FileRange, value byte) Action {
	record := retention.Record{Range: blocks}
	if value != 0 {
		record.Data = bytes.Repeat([]byte{value}, int(blocks.Length()))
	}
	require.NoError(l.t, l.Append(record))
	extent, _ := testExtents.Find(blocks.Start)
	return l.Hold(len(record.Data), extent)
}

func (l *testLog) sync() []*extentio.Command {
	commands, _ := l.TakeFlushCommands(testExtents)
	l.WaitForSentFlush(l.End())
	return commands
}

func getBatch(command *extentio.Command) *Batch[retention.Sequence] {
	return command.Completer.(*Batch[retention.Sequence])
}

// complete returns the waiters of the batches that retire after the success of commands.
func (l *testLog) complete(commands ...*extentio.Command) (waiters []retention.Sequence) {
	for _, command := range commands {
		l.CountCompletion(getBatch(command))
	}
	for b := l.GetFlushedBatch(); b != nil && !b.NeedsCommit(); b = l.GetFlushedBatch() {
		waiters = append(waiters, l.Retire()...)
	}
	return waiters
}

// formatCommands gives each command its kind (write, zeroing or flush), its unit, and "!" if it is ORDERED.
func formatCommands(commands []*extentio.Command) string {
	var words []string
	for _, command := range commands {
		kind := "F"
		if command.MustZero {
			kind = "Z"
		} else if command.Output != nil {
			kind = "W"
		}
		words = append(words, fmt.Sprint(kind, command.Unit, map[bool]string{true: "!"}[command.Ordered]))
	}
	return strings.Join(words, " ")
}

func TestFlushGoesToEachUnitOfItsBatch(t *testing.T) {
	l := newTestLog(t)
	l.write(newBlocks(2*blocksPerUnit, 1), 0)
	require.Equal(t, l.ChangesStorage(), false)
	require.Equal(t, formatCommands(l.sync()), "F3!")
	l.write(newBlocks(0, 1), 1)
	l.write(newBlocks(blocksPerUnit, 1), 0)
	l.write(newBlocks(1, 1), 1)
	require.Equal(t, l.ChangesStorage(), true)
	require.Equal(t, formatCommands(l.sync()), "W1 Z2 W1 F1! F2!")
	require.Equal(t, formatCommands(l.sync()), "")
}

func TestCommandsFollowUnacknowledgedRecordsThatTheyOverlap(t *testing.T) {
	l := newTestLog(t)
	requirePlan := func(blocks base.FileRange, expected ...bool) {
		t.Helper()
		isOrdered, mustSendHeld := l.PlanRead(blocks, false)
		require.Equal(t, []bool{isOrdered, mustSendHeld}, expected)
	}
	l.write(newBlocks(0, 2), 1)
	l.write(newBlocks(1, 1), 2)
	requirePlan(newBlocks(0, 1), true, true)
	requirePlan(newBlocks(2, 1), false, false)
	commands, dataSize := l.TakeHeldCommands(testExtents)
	require.Equal(t, formatCommands(commands), "W1 W1!")
	require.Equal(t, dataSize, 3*base.BlockSize)
	requirePlan(newBlocks(0, 1), true, false)
	l.complete(commands...)
	requirePlan(newBlocks(0, 1), false, false)
	l.write(newBlocks(0, 1), 3)
	require.Equal(t, formatCommands(l.sync()), "W1 F1!")
}

func TestHeldRecordsAreSentAndFlushedWithoutASync(t *testing.T) {
	l := newTestLog(t)
	var actions []Action
	for index := range testCapacity / flushesPerLog / base.BlockSize {
		if action := l.write(newBlocks(index, 1), 1); action != ActionNone {
			actions = append(actions, action)
			l.TakeHeldCommands(testExtents)
		}
	}
	require.Equal(t, actions, []Action{ActionSend, ActionSend, ActionSend, ActionFlush})

	l.write(newBlocks(0, 1), 1)
	require.Equal(t, l.IsHoldExpired(), false)
	require.NoError(t, l.Tick(time.Now()))
	require.Equal(t, l.IsHoldExpired(), true)
}

func TestBatchRetiresOnlyAfterItsCommit(t *testing.T) {
	l := newTestLog(t)
	var commands []*extentio.Command
	for _, extent := range testExtents[:2] {
		l.write(base.NewRange(extent.Range.Start, base.BlockSize), 1)
		l.AddWrittenExtent(extent)
		l.ExtendFile(extent.Range.End)
		commands = append(commands, l.sync()...)
	}
	require.Equal(t, l.complete(commands...), nil)
	isDrained, mustFlush := l.PlanDrain(newBlocks(5, 1))
	require.Equal(t, []bool{isDrained, mustFlush}, []bool{false, false})

	oldest := l.GetFlushedBatch()
	require.Equal(t, l.StartCommit(), Update{testExtents[:2], testExtents[1].Range.End})
	require.Equal(t, l.GetFlushedBatch(), nil)
	oldest.ClearUpdate()
	l.CountCompletion(oldest)
	require.Equal(t, l.complete(), []retention.Sequence{1, 2})
	require.Equal(t, l.IsEmpty(), true)
}

func TestRewindRepeatsEveryRecordAndUpdate(t *testing.T) {
	l := newTestLog(t)
	l.write(newBlocks(0, 1), 1)
	l.ExtendFile(base.BlockSize)
	commands := l.sync()
	l.write(newBlocks(blocksPerUnit, 1), 2)
	commands = append(commands, l.sync()...)
	l.Fail(getBatch(commands[0]), FailureUnsettled)
	l.Fail(getBatch(commands[0]), FailureRejected)
	require.Equal(t, l.complete(commands...), nil)
	require.Equal(t, l.GetFailure(), FailureUnsettled)
	l.write(newBlocks(0, 1), 3)
	commands, _ = l.TakeFlushCommands(testExtents)
	require.Equal(t, formatCommands(commands), "")

	l.EndRecovery()
	l.Rewind(nil)
	commands, _ = l.TakeFlushCommands(testExtents)
	require.Equal(t, formatCommands(commands), "W1 W2 W1! F1! F2!")
	l.complete(commands...)
	require.Equal(t, l.StartCommit(), Update{Size: base.BlockSize})
	require.Equal(t, l.ListWaiters(), []retention.Sequence{1, 2})
}

func TestMediatedRecordsGetNoCommand(t *testing.T) {
	l := newTestLog(t)
	require.NoError(t, l.Append(retention.Record{Range: newBlocks(0, 1)}))
	l.Mediate()
	commands, _ := l.TakeHeldCommands(testExtents)
	require.Equal(t, formatCommands(commands), "")
	l.ReleaseMediated()
	l.write(newBlocks(0, 1), 1)
	require.Equal(t, formatCommands(l.sync()), "W1 F1!")
}

// TestSyncWaitsForEveryEarlierCommand completes commands in a random order, and fails some.
func TestSyncWaitsForEveryEarlierCommand(t *testing.T) {
	type sentCommand struct {
		*extentio.Command
		end retention.Sequence // End when it was built.
	}
	for seed := range uint64(50) {
		l, random := newTestLog(t), rand.New(rand.NewPCG(seed, 0))
		var inFlight []sentCommand
		var syncs []retention.Sequence
		var failedEnd retention.Sequence // The least end of a failed command, or 0.
		send := func(commands []*extentio.Command) {
			for _, command := range commands {
				inFlight = append(inFlight, sentCommand{command, l.End()})
			}
		}
		for step := 0; step < 300 || len(syncs) > 0; step++ {
			switch {
			case l.MustRecover() && len(inFlight) == 0:
				l.EndRecovery()
				l.Rewind(nil)
				commands, _ := l.TakeFlushCommands(testExtents)
				send(commands)
				for index := range inFlight { // Every waiting sync needs all of the replay.
					inFlight[index].end = 0
				}
				failedEnd = 0
			case !l.MustRecover() && step < 300 && random.IntN(4) == 0:
				l.write(newBlocks(random.IntN(3)*blocksPerUnit/2, 1), byte(random.IntN(3)))
				syncs = append(syncs, l.End())
				send(l.sync())
			case len(inFlight) > 0:
				index := random.IntN(len(inFlight))
				command := inFlight[index]
				inFlight = slices.Delete(inFlight, index, index+1)
				if step < 300 && random.IntN(40) == 0 {
					l.Fail(getBatch(command.Command), FailureUnsettled)
					if failedEnd == 0 || command.end < failedEnd {
						failedEnd = max(command.end, 1)
					}
				}
				for _, end := range l.complete(command.Command) {
					isEarlier := func(other sentCommand) bool { return other.end <= end }
					if end != syncs[0] || slices.ContainsFunc(inFlight, isEarlier) || failedEnd != 0 && failedEnd <= end {
						t.Fatalf("seed %d, step %d: sync %d has completed too early", seed, step, end)
					}
					syncs = syncs[1:]
				}
			case len(syncs) > 0:
				t.Fatalf("seed %d, step %d: syncs %v wait for nothing", seed, step, syncs)
			}
		}
		require.Equal(t, l.IsEmpty(), true)
	}
}

func listRanges(records []retention.Record) (ranges []base.FileRange) {
	for _, record := range records {
		ranges = append(ranges, record.Range)
	}
	return ranges
}

func TestLaterRecordsReplaceEarlierOnes(t *testing.T) {
	l := newTestLog(t)
	l.write(newBlocks(0, 3), 1)
	l.write(newBlocks(1, 1), 2)
	l.write(newBlocks(2, 2), 0)
	require.Equal(t, l.GetDataEnd(), 3*base.BlockSize)
	require.Equal(t, listRanges(l.ListLiveRecords(true)), []base.FileRange{newBlocks(0, 1), newBlocks(1, 1), newBlocks(2, 2)})
	require.Equal(t, listRanges(l.ListLiveRecords(false)), []base.FileRange{newBlocks(2, 1), newBlocks(0, 1), newBlocks(1, 1), newBlocks(2, 2)})

	dropped, kept := l.ExcludeBlocks(extentio.Map{{Range: newBlocks(1, 1)}})
	require.Equal(t, listRanges(dropped), []base.FileRange{newBlocks(0, 3), newBlocks(1, 1)})
	require.Equal(t, listRanges(kept), []base.FileRange{newBlocks(0, 1), newBlocks(2, 1), newBlocks(2, 2)})

	data := bytes.Repeat([]byte{9}, 5*base.BlockSize)
	require.Equal(t, listRanges(l.Overlay(newBlocks(0, 5), data)), []base.FileRange{newBlocks(4, 1)})
	require.Equal(t, slices.Compact(data), []byte{1, 2, 0, 9})
}
