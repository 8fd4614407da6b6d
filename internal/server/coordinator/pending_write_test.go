package coordinator

import (
	"bytes"
	"context"
	"math"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// pendingWriteFixture has an ordinary file of two blocks of ones.
type pendingWriteFixture struct {
	*fixture
	file          base.FileID
	writer, other *host
	requester     Requester // The writer's, for one request and its retransmission.
}

func newPendingWriteFixture(t *testing.T) pendingWriteFixture {
	return newPendingWriteFixtureWithState(t, nil, metadata.NewState())
}

func newPendingWriteFixtureWithState(t *testing.T, configure func(*Config), state *metadata.State) pendingWriteFixture {
	f := pendingWriteFixture{fixture: newFixtureWithState(t, testcluster.Options{}, configure, state)}
	f.file, f.writer, f.other = f.createOrdinaryFile(), f.addHost("writer"), f.addHost("other")
	f.requester = Requester{Requester: f.writer.Requester, Request: metadata.RequestID{Session: f.writer.session, Sequence: 1, OperationIndex: 2}}
	f.check(f.writer.writeMediated(f.file, Segment{0, newBlocks(1, 1)}))
	return f
}

func newBlocks(values ...byte) (data []byte) {
	for _, value := range values {
		data = append(data, newBlock(value)...)
	}
	return data
}

func (f pendingWriteFixture) newWrite(segments ...Segment) func() error {
	return func() error { return f.WriteFile(f.Context(), f.requester, f.file, segments) }
}

// interruptAtUnit ends the term before or after the first writes of request reach the unit.
func (f pendingWriteFixture) interruptAtUnit(request func() error, doCommandsRun bool) {
	f.waitForZeroing()
	f.waitForArchive()
	faults := control.FaultClient{MetricsURL: f.cluster.Units[0].MetricsURL}
	if doCommandsRun {
		f.check(faults.SetFaults(f.t.Context(), control.Faults{AreWritesHeld: true}))
	} else {
		log := f.log
		log.onApply.Store(new(func() { log.isPartitioned.Store(f.hasPendingWrite(&access{Requester: f.requester})) }))
	}
	result := startAsync(request)
	testcluster.WaitUntil(f.t, "the request is logged", func() bool {
		counters, _ := faults.GetCounters(f.t.Context())
		return counters.HeldCommandCount > 0 || f.log.isPartitioned.Load()
	})
	f.log.isPartitioned.Store(true)
	f.check(faults.SetFaults(f.t.Context(), control.Faults{}))
	write, _ := f.Clone().FindPendingWrite(f.requester.Request)
	testcluster.WaitUntil(f.t, "the unit has the data", func() bool {
		matches, err := f.findMatchingRanges(f.file, write.Transfers, false)
		return !doCommandsRun || err == nil && !slices.ContainsFunc(matches, func(match metadata.RangeSet) bool { return len(match) == 0 })
	})
	f.endTerm()
	if <-result == nil {
		f.t.Fatal("the request succeeded without a quorum")
	}
}

func TestInterruptedRequestTakesEffectOnce(t *testing.T) {
	twoBlocks := base.FileRange{End: 2 * base.BlockSize}
	for name, test := range map[string]struct {
		run      func(pendingWriteFixture) error
		expected []byte
	}{
		"write": {func(f pendingWriteFixture) error { return f.newWrite(Segment{0, newBlocks(2, 2)})() }, newBlocks(2, 2)},
		"overlapping writes": {func(f pendingWriteFixture) error {
			return f.newWrite(Segment{0, newBlocks(2, 2)}, Segment{base.BlockSize, newBlock(3)})()
		}, newBlocks(2, 3)},
		"write across the end": {func(f pendingWriteFixture) error { return f.newWrite(Segment{0, newBlocks(2, 2, 2)})() }, newBlocks(2, 2, 2)},
		"zeroing": {func(f pendingWriteFixture) error {
			_, err := f.ZeroRange(f.Context(), f.requester, f.file, twoBlocks)
			return err
		}, newBlocks(0, 0)},
		"unaligned deallocation": {func(f pendingWriteFixture) error {
			return f.DeallocateRange(f.Context(), f.requester, f.file, base.FileRange{Start: 1, End: twoBlocks.End})
		}, slices.Concat([]byte{1}, newBlocks(0, 0)[1:])},
	} {
		for path, overwrite := range map[string]func(pendingWriteFixture) error{
			"mediated": func(f pendingWriteFixture) error { return f.other.writeMediated(f.file, Segment{0, newBlock(9)}) },
			"direct": func(f pendingWriteFixture) error {
				f.check(f.other.register(f.other.getWriteLayout(f.file, firstBlock))(9))
				return f.ReturnAllLayouts(f.Context(), f.other.Client, base.IOModeAny)
			},
		} {
			t.Run(name+"/"+path, func(t *testing.T) {
				f := newPendingWriteFixture(t)
				f.interruptAtUnit(func() error { return test.run(f) }, true)
				f.failOver()
				f.requireContents(f.file, 0, test.expected[:base.BlockSize])
				f.check(overwrite(f))
				f.check(test.run(f))
				f.requireContents(f.file, 0, slices.Concat(newBlock(9), test.expected[base.BlockSize:]))
				if _, found := f.Clone().FindPendingWrite(f.requester.Request); found {
					t.Error("the finished request is still pending")
				}
			})
		}
	}
}

func TestInterruptedDeallocationFreesItsBlocksOnce(t *testing.T) {
	f := newPendingWriteFixtureWithState(t, keepReuseLog, metadata.NewState())
	deallocate := func() error {
		return f.DeallocateRange(f.Context(), f.requester, f.file, base.FileRange{End: 2 * base.BlockSize})
	}
	apply(f.fixture, metadata.RecordBackup{})
	f.waitForZeroing()
	log, unit := f.log, f.getHomeUnit(f.file)
	log.onApply.Store(new(func() { // The probe and the commit pass. The confirmation of the free does not.
		f.View(func(state *metadata.State) { log.isPartitioned.Store(state.HasPendingFree(unit.ID, math.MaxUint64)) })
	}))
	result := startAsync(deallocate)
	testcluster.WaitUntil(t, "the record awaits a quorum", func() bool { return log.isPartitioned.Load() && log.countQueued() > 0 })
	f.endTerm()
	if <-result == nil {
		t.Fatal("the request succeeded without a quorum")
	}
	f.failOver()
	f.requireContents(f.file, 0, newBlocks(0, 0))
	if _, extents, err := f.mapRead(f.file, base.NewRange[base.FileOffset](base.BlockSize, 1)); err != nil || extents[0].State != base.NoneData {
		t.Errorf("the second block has extents %v and error %v, expected a hole", extents, err)
	}
	f.check(f.other.writeMediated(f.file, Segment{0, newBlock(9)}))
	f.check(deallocate())
	f.requireContents(f.file, 0, newBlocks(9, 0))
}

// abortInQueue fails over while the unit has the writes of request in its queue, and releases that after the takeover.
func (f pendingWriteFixture) abortInQueue(request func() error) {
	f.waitForZeroing()
	faults, log := control.FaultClient{MetricsURL: f.cluster.Units[0].MetricsURL}, f.log
	log.onApply.Store(new(func() {
		if f.hasPendingWrite(&access{Requester: f.requester}) { // The reads that precede BeginWrite have ended.
			_ = faults.SetFaults(f.t.Context(), control.Faults{IsQueueHeld: true}) // The wait below detects a failure.
		}
	}))
	result := startAsync(request)
	testcluster.WaitUntil(f.t, "the write is queued", func() bool {
		counters, _ := faults.GetCounters(f.t.Context())
		return counters.HeldCommandCount > 0
	})
	log.isPartitioned.Store(true)
	f.endTerm()
	if <-result == nil {
		f.t.Fatal("the request succeeded without a quorum")
	}
	f.failOver()
	f.waitUntil("the takeover has aborted the commands", func(state *metadata.State) bool { return state.IsUnitReady(state.ListUnits()[0]) })
	f.check(faults.SetFaults(f.t.Context(), control.Faults{}))
}

func TestAbortedWriteIsRepeatedWhole(t *testing.T) {
	for name, abort := range map[string]func(pendingWriteFixture, func() error){
		"queued": pendingWriteFixture.abortInQueue,
		"unit restart": func(f pendingWriteFixture, write func() error) {
			f.interruptAtUnit(write, false)
			f.cluster.Units[0].Kill()
			f.check(f.cluster.Units[0].Start())
			f.failOver()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPendingWriteFixture(t)
			write := f.newWrite(Segment{0, newBlocks(2, 1)}) // The file has its second block already.
			abort(f, write)
			f.requireContents(f.file, 0, newBlocks(1, 1))
			f.check(f.other.writeMediated(f.file, Segment{0, newBlocks(9, 9)}))
			f.check(write())
			f.requireContents(f.file, 0, newBlocks(2, 1))
		})
	}
}

func TestInterruptedWriteIsOrderedWholeAroundATruncation(t *testing.T) {
	for name, test := range map[string]struct {
		hasLanded bool
		size      uint64
		expected  []byte
	}{
		"landed":            {true, 0, nil},
		"landed and kept":   {true, base.BlockSize, newBlock(2)},
		"without an effect": {false, 0, newBlocks(2, 2, 2)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPendingWriteFixture(t)
			write := f.newWrite(Segment{0, newBlocks(2, 2, 2)})
			f.interruptAtUnit(write, test.hasLanded)
			f.failOver()
			_, err := f.SetAttributes(t.Context(), Requester{Requester: f.other.Requester}, f.file, metadata.Attributes{Size: &test.size})
			f.check(err)
			f.check(write())
			if file, _ := f.getFile(f.file); file.Size != uint64(len(test.expected)) {
				t.Fatalf("the size is %d, expected %d", file.Size, len(test.expected))
			}
			f.requireContents(f.file, 0, test.expected)
		})
	}
}

func TestPendingWriteOutlastsItsSession(t *testing.T) {
	f := newPendingWriteFixture(t)
	f.interruptAtUnit(f.newWrite(Segment{0, newBlocks(2, 2, 2)}), true)
	f.log.store.Apply(metadata.Encode(metadata.Header{}, metadata.ExpireClient{Client: f.writer.Client})) // It precedes the resolution.
	before, _ := f.getFile(f.file)
	f.failOver()
	f.check(f.other.writeMediated(f.file, Segment{0, newBlock(9)}))
	write, found, err := f.ResolveFailedWrite(t.Context(), f.writer.name, f.file, f.requester.Request)
	if expected := (metadata.RangeSet{{Start: 2 * base.BlockSize, End: 3 * base.BlockSize}}); err != nil || !slices.Equal(write.Remaining, expected) {
		t.Errorf("got remaining ranges %v, found %t and error %v, expected %v", write.Remaining, found, err, expected)
	}
	if after, _ := f.getFile(f.file); after.Change == before.Change {
		t.Errorf("the landed write has left the change attribute at %d", after.Change)
	}
	if _, found := f.Clone().FindFailedWrite(f.other.name, f.file, f.requester.Request); found {
		t.Error("another host finds the write")
	}
}

func TestTornWriteIsRepeatedOnlyWhereItWasLost(t *testing.T) {
	f := newPendingWriteFixture(t)
	const size = 256 << 10
	f.check(f.writer.writeMediated(f.file, Segment{0, bytes.Repeat([]byte{1}, size)}))
	restoreFirstBlock := f.writer.register(f.writer.getWriteLayout(f.file, firstBlock))
	f.check(f.ReturnAllLayouts(t.Context(), f.writer.Client, base.IOModeAny))
	write := f.newWrite(Segment{0, bytes.Repeat([]byte{2}, size)})
	f.interruptAtUnit(write, true)
	f.check(restoreFirstBlock(1)) // As a power loss can.
	f.cluster.Units[0].Stop()

	// The retransmission outlasts MaxWait, because a new request would not find its record.
	f.config.MaxWait = shortTimeout
	f.failOver()
	ctx, cancel := context.WithTimeout(t.Context(), 10*shortTimeout)
	defer cancel()
	f.requireError(f.WriteFile(ctx, f.requester, f.file, []Segment{{0, bytes.Repeat([]byte{2}, size)}}), context.DeadlineExceeded)

	f.endTerm()
	f.config.MaxWait = testcluster.Timeout
	f.check(f.cluster.Units[0].Start())
	f.failOver()
	f.requireContents(f.file, 0, newBlocks(1, 2))
	f.check(f.other.writeMediated(f.file, Segment{base.BlockSize, newBlock(9)}))
	f.check(write())
	f.requireContents(f.file, 0, newBlocks(2, 9, 2))
}

func TestResolvedWriteSurvivesPowerLossAndExpiry(t *testing.T) {
	f := newPendingWriteFixture(t)
	node := f.cluster.Units[0]
	faults := control.FaultClient{MetricsURL: node.MetricsURL}
	f.check(faults.SetFaults(t.Context(), control.Faults{IsCacheVolatile: true}))
	transfer := metadata.Transfer{Range: firstBlock, Checksums: computeChecksums(Segment{0, newBlock(2)})}
	f.check(f.writer.register(f.writer.getWriteLayout(f.file, firstBlock))(2)) // It is not flushed.
	_, err := Propose(f.Coordinator, f.requester.Request, metadata.BeginWrite{File: f.file, Remaining: metadata.RangeSet{firstBlock}, Transfers: []metadata.Transfer{transfer}})
	f.check(err)
	f.check(f.resolveWrites(f.file, firstBlock))
	f.check(faults.CutPower(t.Context(), 1))
	node.Kill()
	f.check(node.Start())

	apply(f.fixture, metadata.ExpireClient{Client: f.writer.Client})
	if isApplied, err := f.Clone().GetOutcome(f.writer.name, f.requester.Request); !isApplied {
		t.Errorf("the outcome is not applied, with error %v", err)
	}
	f.requireContents(f.file, 0, newBlock(2))
}

func TestInterruptedDeallocationRepeatsNoStep(t *testing.T) {
	const extentCount = 600 // The first step frees the last 512.
	f := newPendingWriteFixture(t)
	whole := base.FileRange{End: 2 * extentCount * base.BlockSize}
	f.check(f.AllocateRange(t.Context(), Requester{Requester: f.writer.Requester}, f.file, whole))
	for offset := base.FileOffset(base.BlockSize); offset < whole.End; offset += 2 * base.BlockSize {
		apply(f.fixture, metadata.Deallocate{Requester: f.writer.Requester, File: f.file, Range: base.NewRange(offset, base.BlockSize)})
	}
	deallocate := func() error { return f.DeallocateRange(f.Context(), f.requester, f.file, whole) }
	log, lastExtent := f.log, base.NewRange(whole.End-2*base.BlockSize, base.BlockSize)
	log.onApply.Store(new(func() {
		_, extents, err := f.mapRead(f.file, lastExtent)
		log.isPartitioned.Store(err == nil && extents[0].State == base.NoneData)
	}))
	result := startAsync(deallocate)
	testcluster.WaitUntil(t, "the first step is logged", log.isPartitioned.Load)
	f.endTerm()
	f.requireError(<-result, ErrTermEnded)

	f.failOver()
	if !f.hasPendingWrite(&access{Requester: f.requester}) {
		t.Fatal("the deallocation is not pending")
	}
	f.check(f.other.writeMediated(f.file, Segment{lastExtent.Start, newBlock(9)}))
	f.check(deallocate())
	f.requireContents(f.file, 0, newBlock(0))
	f.requireContents(f.file, lastExtent.Start, newBlock(9))
}

func TestPartlyLandedWriteWaitsForItsSendersNextKey(t *testing.T) {
	f := newPendingWriteFixture(t)
	segments := []Segment{{0, newBlocks(2, 2, 2)}} // The part beyond the size does not count as landed.
	write := f.newWrite(segments...)
	f.interruptAtUnit(write, true)
	f.failOver()
	f.check(f.other.writeMediated(f.file, Segment{0, newBlock(9)}))
	f.check(f.FenceKey(f.writer.key, "test"))
	ctx, cancel := context.WithTimeout(t.Context(), 2*retryInterval)
	defer cancel()
	f.requireError(f.WriteFile(ctx, f.requester, f.file, segments), context.DeadlineExceeded)
	result := startAsync(write)
	apply(f.fixture, metadata.RenewKey{Client: f.writer.Client, OldKey: f.writer.key})
	f.check(<-result)
	f.requireContents(f.file, 0, newBlocks(9, 2, 2))
}

// The write may be a replay, whose end its sender awaits before it requests a key.
func TestPendingWriteAtAFailedUnitEndsIfItsSenderGetsNoKey(t *testing.T) {
	f := newPendingWriteFixture(t)
	segments := []Segment{{0, newBlock(2)}}
	f.interruptAtUnit(f.newWrite(segments...), true)
	f.cluster.Units[0].Kill()
	f.config.MaxWait = shortTimeout
	f.failOver()
	f.check(f.FenceKey(f.writer.key, "test"))
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	f.requireError(f.WriteFile(ctx, f.requester, f.file, segments), metadata.ErrFenced)
}

func TestPendingReplayNeitherWaitsForNorUsesTheNextKey(t *testing.T) {
	f := newPendingWriteFixture(t)
	f.requester.Key = f.writer.key
	segments := []Segment{{0, newBlocks(2, 2, 2)}}
	f.interruptAtUnit(f.newWrite(segments...), true)
	f.failOver()
	f.check(f.FenceKey(f.writer.key, "test"))
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout/2) // That is below MaxWait.
	defer cancel()
	f.requireError(f.WriteFile(ctx, f.requester, f.file, segments), metadata.ErrFenced)

	f.check(f.other.writeMediated(f.file, Segment{2 * base.BlockSize, newBlock(9)}))
	apply(f.fixture, metadata.RenewKey{Client: f.writer.Client, OldKey: f.writer.key})
	f.requireError(f.WriteFile(ctx, f.requester, f.file, segments), metadata.ErrFenced)
	f.requireContents(f.file, 0, newBlocks(2, 2, 9))
}
