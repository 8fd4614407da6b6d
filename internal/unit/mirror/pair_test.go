package mirror

import (
	"bytes"
	"context"
	"hash/crc32"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const testStoreSize = 64 << 20

// testReplica is the Owner of a Volume, and a Store that injects faults under it.
type testReplica struct {
	store.Store
	t            *testing.T
	volume       *Volume
	address      control.Replica
	authority    *pkitest.Authority
	storeOptions store.Options
	stop         func()
	// beforeRead and beforeWrite fail an access by returning an error.
	beforeRead, beforeWrite atomic.Pointer[func(base.DeviceRange) error]
	// beforeDeallocate observes the holes in the records of a primary.
	beforeDeallocate atomic.Pointer[func(base.DeviceRange)]
	// beforeNextMatch runs once, in the next MatchesChecksum.
	beforeNextMatch atomic.Pointer[func()]
	commonCounter   atomic.Uint64
	skippedCounters control.CounterGaps
	// hidesRecordLog makes a ring pass as another engine.
	hidesRecordLog atomic.Bool
	// cachedContent, unless it is nil, is the result of each Read.
	cachedContent atomic.Pointer[[]byte]
}

func (r *testReplica) ResendState() error         { return WaitFor(r.volume.Confirm) }
func (r *testReplica) AdoptState([]byte) error    { return nil }
func (r *testReplica) DisconnectHosts()           {}
func (r *testReplica) FailStorage(err error)      { r.t.Error(err) }
func (r *testReplica) IsDataOld() bool            { return false }
func (r *testReplica) RecordUncopiedBlock() error { return nil }
func (r *testReplica) GetHistory() base.History   { return base.History{} }

func (r *testReplica) ListSkippedCounters() control.CounterGaps { return r.skippedCounters }

func (r *testReplica) GetCommonCounter() base.FlushCounter {
	return base.FlushCounter(r.commonCounter.Load())
}

func (r *testReplica) SetCommonCounter(counter base.FlushCounter) error {
	r.commonCounter.Store(uint64(counter))
	return nil
}

func runHook(hook *func(base.DeviceRange) error, transfer func([]byte, base.DeviceOffset) error, data []byte, offset base.DeviceOffset) error {
	if hook != nil {
		if err := (*hook)(base.NewRange(offset, uint64(len(data)))); err != nil {
			return err
		}
	}
	return transfer(data, offset)
}

func (r *testReplica) Read(buffer []byte, offset base.DeviceOffset) error {
	if content := r.cachedContent.Load(); content != nil {
		copy(buffer, *content)
		return nil
	}
	return runHook(r.beforeRead.Load(), r.Store.Read, buffer, offset)
}

func (r *testReplica) ReadUncached(buffer []byte, offset base.DeviceOffset) error {
	return runHook(r.beforeRead.Load(), r.Store.ReadUncached, buffer, offset)
}

func (r *testReplica) Write(data []byte, offset base.DeviceOffset) error {
	return runHook(r.beforeWrite.Load(), r.Store.Write, data, offset)
}

func (r *testReplica) MatchesChecksum(content []byte, offset base.DeviceOffset, peer store.PeerHistory) (bool, error) {
	if hook := r.beforeNextMatch.Swap(nil); hook != nil {
		(*hook)()
	}
	return r.Store.MatchesChecksum(content, offset, peer)
}

func newBlockRange(index, count int) base.DeviceRange {
	return base.NewRange(base.DeviceOffset(index*base.BlockSize), uint64(count*base.BlockSize))
}

func (r *testReplica) saveRange(extent base.DeviceRange, value byte) {
	require.NoError(r.t, r.volume.Write(bytes.Repeat([]byte{value}, int(extent.Length())), extent.Start))
	require.NoError(r.t, WaitFor(r.volume.Flush))
}

func (r *testReplica) hasValue(extent base.DeviceRange, expected byte) bool {
	data := make([]byte, extent.Length())
	return r.Store.Read(data, extent.Start) == nil && bytes.Count(data, []byte{expected}) == len(data)
}

func (r *testReplica) requireValue(extent base.DeviceRange, expected byte) {
	r.t.Helper()
	if !r.hasValue(extent, expected) {
		r.t.Fatalf("range %v of replica %s is unreadable or lacks the expected value %d", extent, r.address.Name, expected)
	}
}

func (r *testReplica) corruptBlock(block base.DeviceRange) {
	require.NoError(r.t, store.NewFaultInjector(r.Store).CorruptBlock(block.Start))
}

func (r *testReplica) hasCheckpointPassed(extent base.DeviceRange) bool {
	changes := r.volume.changes.Load()
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	return !changes.hasChangedSince(extent, changes.checkpoint.flushCounter)
}

func (r *testReplica) waitUntilSynchronized() {
	r.t.Helper()
	testcluster.WaitUntil(r.t, "the pair is synchronized", func() bool { return r.volume.GetStatus().State == control.MirrorSynchronized })
}

// startReplica returns a replica without a role.
func startReplica(t *testing.T, authority *pkitest.Authority, name string, storeOptions store.Options) *testReplica {
	opened, err := store.Open(storeOptions)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	r := &testReplica{Store: opened, t: t, address: control.Replica{Name: name, MirrorAddress: listener.Addr().String()}, authority: authority, storeOptions: storeOptions}
	r.volume = NewVolume(Options{
		Store: r, Owner: r, Credentials: authority.IssueCredentials(pki.RoleUnit, name), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		ResyncBytesPerSecond: 1 << 30, AcknowledgedCounter: new(control.WitnessCounter), UnprovenBlockPath: filepath.Join(t.TempDir(), "unproven"),
		IgnoresSilence: func() bool { return true },
	})
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- r.volume.Serve(ctx, listener) }()
	r.stop = sync.OnceFunc(func() {
		cancel()
		r.volume.Resign()
		require.NoError(t, <-result)
		require.NoError(t, opened.Close())
	})
	t.Cleanup(r.stop)
	return r
}

// startReplacement returns an empty replica with the same name.
func (r *testReplica) startReplacement() *testReplica {
	return startReplica(r.t, r.authority, r.address.Name, store.Options{Directory: r.t.TempDir(), Size: testStoreSize})
}

// startPair returns a primary without a peer, and an empty replica without a role.
func startPair(t *testing.T) (first, second *testReplica) {
	t.Parallel()
	authority := pkitest.NewAuthority(t)
	first = startReplica(t, authority, "a", store.Options{Directory: t.TempDir(), Size: testStoreSize})
	second = startReplica(t, authority, "b", store.Options{Directory: t.TempDir(), Size: testStoreSize})
	first.volume.BecomePrimary(control.MirrorAssignment{})
	return first, second
}

func startEpoch(epoch control.Epoch, primary, secondary *testReplica) {
	secondary.volume.BecomeSecondary(control.MirrorAssignment{Epoch: epoch, IsSecondary: true, Peer: primary.address})
	if primary.volume.GetStatus().WasSecondary {
		primary.volume.Resign()
	}
	primary.volume.BecomePrimary(control.MirrorAssignment{Epoch: epoch, Peer: secondary.address})
}

// startSynchronizedPair returns a pair that has value 1 in extent.
func startSynchronizedPair(t *testing.T, extent base.DeviceRange) (primary, secondary *testReplica) {
	primary, secondary = startPair(t)
	startEpoch(1, primary, secondary)
	primary.waitUntilSynchronized()
	primary.saveRange(extent, 1)
	return primary, secondary
}

func (r *testReplica) failReadsWhile(block base.DeviceRange, isFailing func() bool) {
	r.beforeRead.Store(new(func(extent base.DeviceRange) error {
		if extent.Covers(block) && isFailing() {
			return &store.ChecksumError{Offset: block.Start, ReadError: syscall.EIO}
		}
		return nil
	}))
}

func TestResynchronizationRetriesAnUnreadableBlock(t *testing.T) {
	primary, secondary := startPair(t)
	primary.saveRange(newBlockRange(0, 8), 1)
	var readCount atomic.Int32
	primary.failReadsWhile(newBlockRange(3, 1), func() bool { return readCount.Add(1) <= 2 })
	startEpoch(1, primary, secondary)
	primary.waitUntilSynchronized()
	secondary.requireValue(newBlockRange(0, 8), 1)
}

func TestBlockThatStayedUnreadableSurvivesAPromotion(t *testing.T) {
	first, second := startPair(t)
	first.saveRange(newBlockRange(0, 8), 1)
	first.failReadsWhile(newBlockRange(3, 1), func() bool { return first.volume.GetStatus().Epoch < 2 })
	startEpoch(1, first, second)
	first.waitUntilSynchronized()
	startEpoch(2, second, first)
	second.waitUntilSynchronized()
	first.requireValue(newBlockRange(0, 8), 1)
	second.requireValue(newBlockRange(0, 8), 1)
}

func TestCorruptBlockIsRepairedOnlyIfNeitherReplicaChangedIt(t *testing.T) {
	unchanged, changedByNew, changedByDeposed := newBlockRange(0, 1), newBlockRange(1, 1), newBlockRange(300, 1)
	first, second := startSynchronizedPair(t, newBlockRange(0, 301))
	second.volume.Resign()
	second.volume.BecomePrimary(control.MirrorAssignment{Epoch: 2})
	second.saveRange(changedByNew, 2)
	require.NoError(t, first.volume.Write(make([]byte, base.BlockSize), changedByDeposed.Start))
	for _, block := range []base.DeviceRange{unchanged, changedByNew, changedByDeposed} {
		second.corruptBlock(block)
	}
	startEpoch(3, second, first)
	second.waitUntilSynchronized()
	for _, r := range []*testReplica{first, second} {
		r.requireValue(unchanged, 1)
		if r.hasValue(changedByNew, 1) || r.hasValue(changedByDeposed, 0) {
			t.Errorf("replica %s has a stale or an unreplicated version", r.address.Name)
		}
	}
}

func TestScrubRepairsAHoleOfTheSecondary(t *testing.T) {
	primary, secondary := startSynchronizedPair(t, newBlockRange(0, 1))
	hole := newBlockRange(20, 1)
	require.NoError(t, secondary.InvalidateBlock(hole.Start, store.UnknownChecksum))
	require.NoError(t, primary.volume.newScrubWalk(t.Context(), 1<<30).run(t.Context(), primary.volume.getBounds()))
	require.NoError(t, WaitFor(primary.volume.Confirm))
	secondary.requireValue(hole, 0)
	secondary.requireValue(newBlockRange(0, 1), 1)
}

func TestReplicasAgreeAfterAPartlyFailedDeallocation(t *testing.T) {
	primary, secondary := startSynchronizedPair(t, newBlockRange(0, 4))
	lost := newBlockRange(3, 1)
	for _, r := range []*testReplica{primary, secondary} {
		require.NoError(t, r.InvalidateBlock(lost.Start, store.UnknownChecksum))
	}
	require.ErrorIs(t, primary.volume.Deallocate(base.DeviceRange{Start: base.SectorSize, End: lost.Start + base.SectorSize}), errNoIntactCopy)
	require.NoError(t, WaitFor(primary.volume.Flush))
	for _, r := range []*testReplica{primary, secondary} {
		r.requireValue(base.DeviceRange{Start: base.SectorSize, End: lost.Start}, 0)
	}
}

func TestPartialWriteToACorruptBlockDoesNotEndAResynchronization(t *testing.T) {
	written := newBlockRange(1000, 3)
	primary, secondary := startSynchronizedPair(t, written)
	primary.volume.BecomePrimary(control.MirrorAssignment{Epoch: 2})
	primary.saveRange(newBlockRange(0, 1), 2)
	require.NoError(t, secondary.InvalidateBlock(written.Start, store.UnknownChecksum))
	var firstLink atomic.Pointer[link]
	primary.beforeRead.Store(new(func(base.DeviceRange) error {
		if !firstLink.CompareAndSwap(nil, primary.volume.link.Load()) {
			return nil
		}
		return primary.volume.Write(bytes.Repeat([]byte{2}, int(written.Length())-base.SectorSize), written.Start+base.SectorSize)
	}))
	startEpoch(3, primary, secondary)
	primary.waitUntilSynchronized()
	secondary.requireValue(base.NewRange(written.Start, base.SectorSize), 1)
	secondary.requireValue(base.DeviceRange{Start: written.Start + base.SectorSize, End: written.End}, 2)
	if primary.volume.link.Load() != firstLink.Load() {
		t.Error("the write ended the stream")
	}
}

func TestResynchronizationFreesStaleDataFirst(t *testing.T) {
	stale, current := newBlockRange(8192, 1), newBlockRange(0, 1024)
	primary, secondary := startSynchronizedPair(t, stale)
	primary.volume.BecomePrimary(control.MirrorAssignment{Epoch: 2})
	require.NoError(t, primary.volume.Deallocate(stale))
	primary.saveRange(current, 2)
	secondary.beforeWrite.Store(new(func(base.DeviceRange) error {
		if secondary.hasValue(stale, 1) {
			return store.ErrNoSpace
		}
		return nil
	}))
	startEpoch(3, primary, secondary)
	primary.waitUntilSynchronized()
	secondary.requireValue(current, 2)
}

func TestInterruptedResynchronizationContinuesOnlyOnTheSameDisk(t *testing.T) {
	for name, keepsDisk := range map[string]bool{"SameDisk": true, "EmptyDisk": false} {
		t.Run(name, func(t *testing.T) {
			primary, secondary := startPair(t)
			written := base.DeviceRange{End: 14 << 20}
			primary.saveRange(written, 1)
			primary.volume.options.ResyncBytesPerSecond = 4 << 20
			var isInterrupted, hasRestarted atomic.Bool
			primary.beforeRead.Store(new(func(extent base.DeviceRange) error {
				if isInterrupted.Load() && extent.Start == 0 {
					hasRestarted.Store(true)
				}
				if primary.volume.GetStatus().Epoch == 1 && primary.hasCheckpointPassed(newBlockRange(0, 1)) {
					isInterrupted.Store(true)
					return syscall.ECANCELED
				}
				return nil
			}))
			startEpoch(1, primary, secondary)
			testcluster.WaitUntil(t, "the resynchronization is interrupted", isInterrupted.Load)
			secondary.volume.Resign()
			if !keepsDisk {
				secondary = secondary.startReplacement()
			}
			startEpoch(2, primary, secondary)
			primary.waitUntilSynchronized()
			secondary.requireValue(written, 1)
			if hasRestarted.Load() == keepsDisk {
				t.Errorf("offset 0 was compared again: %t, expected %t", keepsDisk, !keepsDisk)
			}
		})
	}
}

func TestUnreadableBlockIsRetriedByTheNextStream(t *testing.T) {
	primary, secondary := startPair(t)
	written, block := base.DeviceRange{End: 12 << 20}, newBlockRange(3, 1)
	primary.saveRange(written, 1)
	primary.volume.options.ResyncBytesPerSecond = 4 << 20 // A checkpoint precedes the retry.
	var readCount atomic.Int32
	primary.beforeRead.Store(new(func(extent base.DeviceRange) error {
		if !extent.Covers(block) {
			return nil
		}
		switch readCount.Add(1) {
		case 1, 2:
			return &store.ChecksumError{Offset: block.Start, ReadError: syscall.EIO}
		case 3:
			_ = primary.volume.link.Load().Socket.Close()
		}
		return nil
	}))
	startEpoch(1, primary, secondary)
	primary.waitUntilSynchronized()
	secondary.requireValue(written, 1)
}

func TestFullSecondaryAnswersFetchesButNoFlush(t *testing.T) {
	block := newBlockRange(0, 1)
	primary, secondary := startSynchronizedPair(t, block)
	secondary.beforeWrite.Store(new(func(base.DeviceRange) error { return store.ErrNoSpace }))
	link := primary.holdNextStream(secondary)
	link.Enqueue(stream.NewWriteMessage(make([]byte, base.BlockSize), block.End))
	reply, err := link.call(stream.NewRangeMessage(stream.TypeFetch, block))
	if err != nil || len(reply.Payload) != base.BlockSize {
		t.Errorf("fetch returned %d bytes and error %v, expected a block", len(reply.Payload), err)
	}
	_, err = link.call(stream.Message{Type: stream.TypeFlush})
	require.ErrorIs(t, err, errLinkLost)
}

func TestSecondarySavesAnUnprovenCopyOrKeepsIt(t *testing.T) {
	block := newBlockRange(3, 1)
	primary, secondary := startSynchronizedPair(t, block)
	path := secondary.volume.options.UnprovenBlockPath
	require.NoError(t, primary.InvalidateBlock(block.Start, store.UnknownChecksum))
	require.NoError(t, os.Mkdir(path, 0o700))
	require.ErrorIs(t, secondary.volume.prepareUnprovenInvalidation(block, false), errUnprovenInvalidation)
	require.NoError(t, os.Remove(path))

	primary.volume.Resign()
	startEpoch(2, primary, secondary)
	primary.waitUntilSynchronized()
	saved, err := os.ReadFile(path)
	if err != nil || !bytes.Equal(saved[block.Start:], bytes.Repeat([]byte{1}, base.BlockSize)) || secondary.hasValue(block, 1) {
		t.Errorf("the copy was not moved to %s: %v", path, err)
	}
}

// uniformStore has the same block at every offset.
type uniformStore struct{ store.Store }

func (s uniformStore) AllocationStatus(base.DeviceRange) (store.Allocation, error) {
	return s.Store.AllocationStatus(newBlockRange(0, 1))
}

func (s uniformStore) Read(buffer []byte, _ base.DeviceOffset) error { return s.Store.Read(buffer, 0) }

func TestUnprovenCopyBeyondTheFileSizeLimitIsSaved(t *testing.T) {
	_, secondary := startSynchronizedPair(t, newBlockRange(0, 1))
	options := secondary.volume.options
	options.Store = uniformStore{options.Store}
	require.NoError(t, NewVolume(options).prepareUnprovenInvalidation(base.NewRange[base.DeviceOffset](17<<40+base.BlockSize, base.BlockSize), false))
	saved, err := os.ReadFile(options.UnprovenBlockPath + ".17")
	if err != nil || !bytes.Equal(saved[base.BlockSize:], bytes.Repeat([]byte{1}, base.BlockSize)) {
		t.Errorf("the file for TiB 17 has %d bytes, with error %v", len(saved), err)
	}
}

func TestPeerHasSavedBlockOnlyIfItsLowestCounterShowsIt(t *testing.T) {
	changed, unchanged := newBlockRange(0, 1), newBlockRange(1, 1)
	stored := &Divergence{PeerName: "b", PeerFlushCounter: 5, ChangedRanges: stream.EncodeRanges([]base.DeviceRange{changed})}
	for _, test := range []struct {
		peerName    string
		peerCounter uint64
		divergence  *Divergence
		expected    [2]bool // For changed and unchanged.
	}{
		{"b", 9, nil, [2]bool{true, true}}, {"b", 8, nil, [2]bool{}}, {"b", 0, &Divergence{PeerName: "b"}, [2]bool{}},
		{"b", 5, stored, [2]bool{false, true}}, {"b", 4, stored, [2]bool{}}, {"c", 5, stored, [2]bool{}},
		{"b", 10, nil, [2]bool{true, true}}, {"b", 9 + 1<<39, nil, [2]bool{}}, {"b", 9 + 1<<39, stored, [2]bool{}},
	} {
		v := NewVolume(Options{OpenCounter: 9, Divergence: test.divergence})
		v.lowestPeerCounter = test.peerCounter
		if actual := [2]bool{v.hasPeerSavedBlock(test.peerName, changed.Start), v.hasPeerSavedBlock(test.peerName, unchanged.Start)}; actual != test.expected {
			t.Errorf("%+v gives %v", test, actual)
		}
	}
}

func TestDivergenceCoversWhatAPrimaryChangedAlone(t *testing.T) {
	shared, changed, unflushed := newBlockRange(0, 1), newBlockRange(1024, 1), newBlockRange(2048, 1)
	primary, secondary := startSynchronizedPair(t, shared)
	for !primary.hasCheckpointPassed(shared) {
		primary.saveRange(changed, 1)
	}
	primary.volume.BecomePrimary(control.MirrorAssignment{Epoch: 2})
	primary.saveRange(changed, 2)
	primary.volume.Stop()
	require.NoError(t, primary.volume.Write(make([]byte, base.BlockSize), unflushed.Start))
	stored := primary.volume.GetDivergence()
	if stored.coversBlock(shared) || !stored.coversBlock(changed) || !stored.coversBlock(unflushed) || stored.PeerFlushCounter > uint64(secondary.FlushCounter()) {
		t.Errorf("the divergence is %+v", stored)
	}
}

func TestEarlierPrimaryCannotInvalidateAnIntactBlockWithoutAChecksum(t *testing.T) {
	block := newBlockRange(0, 1)
	primary, secondary := startSynchronizedPair(t, block)
	link := primary.holdNextStream(secondary)
	link.Enqueue(stream.Message{Type: stream.TypeInvalidate, Value: base.BlockSize, Payload: make([]byte, crc32.Size)})
	_, err := link.call(stream.Message{Type: stream.TypeFlush})
	require.ErrorIs(t, err, errLinkLost)
	secondary.requireValue(block, 1)
}

// holdNextStream starts epoch 3, whose resynchronization waits at its first read until the test ends.
func (r *testReplica) holdNextStream(secondary *testReplica) *link {
	r.volume.BecomePrimary(control.MirrorAssignment{Epoch: 2})
	r.saveRange(newBlockRange(1000, 1), 2)
	var heldLink atomic.Pointer[link]
	r.beforeRead.Store(new(func(base.DeviceRange) error {
		heldLink.Store(r.volume.link.Load())
		<-r.t.Context().Done()
		return syscall.ECANCELED
	}))
	startEpoch(3, r, secondary)
	testcluster.WaitUntil(r.t, "the resynchronization reads", func() bool { return heldLink.Load() != nil })
	return heldLink.Load()
}

func TestReadOfACorruptBlockWaitsForTheNextStream(t *testing.T) {
	block := newBlockRange(0, 1)
	primary, secondary := startSynchronizedPair(t, block)
	secondary.volume.Resign()
	testcluster.WaitUntil(t, "the primary is blocked", func() bool { return primary.volume.GetStatus().State == control.MirrorBlocked })
	primary.corruptBlock(block)
	result := make(chan error, 1)
	go func() { result <- primary.volume.Read(make([]byte, base.BlockSize), block.Start) }()
	testcluster.WaitUntil(t, "the read finds the block", func() bool { return primary.volume.Statistics.CorruptBlockCount.Load() > 0 })
	startEpoch(2, primary, secondary)
	testcluster.WaitUntil(t, "the write during the check ends", func() bool { return len(result) > 0 })
	require.NoError(t, <-result)
	primary.requireValue(block, 1)
}

func TestResignedPrimaryComparesAllOfAPromotedPeer(t *testing.T) {
	block := newBlockRange(0, 1)
	first, second := startSynchronizedPair(t, block)
	for !first.hasCheckpointPassed(block) {
		first.saveRange(newBlockRange(1024, 1), 1)
	}
	first.volume.Resign()
	second.volume.Resign()
	second.volume.BecomePrimary(control.MirrorAssignment{Epoch: 2})
	second.saveRange(block, 2)
	startEpoch(3, first, second)
	first.waitUntilSynchronized()
	second.requireValue(block, 1)
}

func TestSlowCheckOfACopyDelaysNoWrite(t *testing.T) {
	block := newBlockRange(0, 1)
	primary, secondary := startSynchronizedPair(t, block)
	primary.volume.Resign()
	primary.corruptBlock(block)
	result := make(chan error, 1)
	primary.beforeNextMatch.Store(new(func() {
		go func() { result <- primary.volume.Write(make([]byte, base.BlockSize), base.BlockSize) }()
		select {
		case err := <-result:
			result <- err
		case <-time.After(10 * time.Second):
			t.Error("a write waited for the check")
		}
	}))
	startEpoch(2, primary, secondary)
	primary.waitUntilSynchronized()
	testcluster.WaitUntil(t, "the write during the check ends", func() bool { return len(result) > 0 })
	require.NoError(t, <-result)
	primary.requireValue(block, 1)
}
