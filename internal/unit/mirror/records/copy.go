package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

const (
	// maxBatchSize is the data of one record of copies, in bytes.
	maxBatchSize = ring.MaxRecordChanges * base.BlockSize
	// concurrentBatchCount hides the latency of the stream, and bounds the copies ahead of a host's record.
	concurrentBatchCount = 4
	// concurrentReadCount, per batch, hides the latency of the disk.
	concurrentReadCount = 8
	// maxRepairCount bounds the repairs of a block that is corrupt again at each read.
	maxRepairCount = 3
)

// selection says which versions a copy sends.
type selection int

const (
	selectAll selection = iota
	// selectHoles reads no data.
	selectHoles
)

type batchBuffer struct {
	data     [maxBatchSize]byte
	versions [ring.MaxRecordChanges]ring.Change
}

var batchBuffers = sync.Pool{New: func() any { return new(batchBuffer) }}

// splitBatches yields ranges, which ascend and consist of whole blocks, in groups of up to maxBatchSize bytes.
func splitBatches(ranges []base.DeviceRange) iter.Seq[[]base.DeviceRange] {
	return func(yield func([]base.DeviceRange) bool) {
		var batch []base.DeviceRange
		var batchSize uint64
		for _, remaining := range ranges {
			for !remaining.IsEmpty() {
				piece := base.NewRange(remaining.Start, maxBatchSize-batchSize).Intersect(remaining)
				batch, batchSize, remaining.Start = append(batch, piece), batchSize+piece.Length(), piece.End
				if batchSize < maxBatchSize {
					continue
				}
				if !yield(batch) {
					return
				}
				batch, batchSize = nil, 0
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// batchGroup copies batches concurrently.
type batchGroup struct {
	*errgroup.Group
	sender    *Sender
	selection selection
	ctx       context.Context // It ends with the first failure.
}

func (s *Sender) newBatchGroup(ctx context.Context, selection selection) *batchGroup {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentBatchCount)
	return &batchGroup{group, s, selection, ctx}
}

// startBatch reports whether no batch has failed so far.
func (g *batchGroup) startBatch(batch []base.DeviceRange) bool {
	g.Go(func() error { return g.sender.copyBatch(g.ctx, batch, g.selection) })
	return g.ctx.Err() == nil
}

// CopyRanges sends the current versions of ranges, which consist of whole blocks, and waits until the secondary has applied them.
func (s *Sender) CopyRanges(ctx context.Context, ranges ...base.DeviceRange) error {
	return s.copySelection(ctx, base.MergeRanges(slices.Clone(ranges)), selectAll)
}

func (s *Sender) copySelection(ctx context.Context, ranges []base.DeviceRange, selection selection) error {
	group := s.newBatchGroup(ctx, selection)
	for batch := range splitBatches(ranges) {
		if !group.startBatch(batch) {
			break
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// CopyHole makes the secondary's blocks in hole, where the primary has just found no data, equal to the primary's.
func (s *Sender) CopyHole(ctx context.Context, hole base.DeviceRange) error {
	for !hole.IsEmpty() {
		allocated, err := s.requestPage(stream.NewRangeMessage(stream.TypeListAllocated, hole))
		if err == nil {
			err = s.CopyRanges(ctx, allocated.ranges...)
		}
		if err != nil {
			return err
		}
		hole.Start = allocated.end
	}
	return nil
}

func (s *Sender) copyBatch(ctx context.Context, batch []base.DeviceRange, selection selection) error {
	buffer := batchBuffers.Get().(*batchBuffer)
	defer batchBuffers.Put(buffer)
	w, stopWatch := s.forwarder.startWatch(batch)
	versions, err := s.readBatch(buffer, batch, selection)
	dataSize := 0
	if err == nil {
		dataSize = s.forwarder.sendCopies(w, versions)
	}
	stopWatch()
	if err != nil || len(versions) == 0 {
		return err
	}
	s.options.CopiedBytes.Add(uint64(dataSize))
	if _, err := s.options.Call(stream.Message{Type: stream.TypeConfirm}); err != nil {
		return err
	}
	return s.limiter.WaitN(ctx, dataSize)
}

// readBatch returns the versions that are to be sent.
func (s *Sender) readBatch(buffer *batchBuffer, batch []base.DeviceRange, selection selection) ([]ring.Change, error) {
	var group errgroup.Group
	group.SetLimit(concurrentReadCount)
	count := 0
	for _, extent := range batch {
		versions := buffer.versions[count:][:extent.Length()/base.BlockSize]
		var data []byte
		if selection == selectAll {
			data = buffer.data[count*base.BlockSize:][:extent.Length()]
		}
		group.Go(func() error {
			err := s.options.Log.ReadVersions(data, ring.BlockAt(extent.Start), versions)
			if _, isUnreadable := errors.AsType[*ring.ChecksumError](err); isUnreadable && selection == selectHoles {
				clear(versions) // None is selected, and the copy of the data covers them.
				return nil
			}
			return err
		})
		count += len(versions)
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	selected := buffer.versions[:0]
	_, peerKey := s.options.GetKeys()
	for index, version := range buffer.versions[:count] {
		isSelected := selection == selectAll || version.Kind == ring.ChangeDeallocate
		if isSelected && version.Kind == ring.ChangeInvalidate {
			var err error
			if isSelected, err = s.repairVersion(&version, buffer.data[index*base.BlockSize:][:base.BlockSize]); err != nil {
				return nil, err
			}
		}
		if isSelected && version.Kind == ring.ChangeWrite { // A stored checksum may be a CRC.
			version.Checksum = ring.ComputeBlockChecksum(peerKey, version.Data)
		}
		if isSelected {
			selected = append(selected, version)
		}
	}
	return selected, nil
}

// repairVersion replaces version, which is corrupt, by an intact one in data if it can. It reports whether to send the result.
func (s *Sender) repairVersion(version *ring.Change, data []byte) (bool, error) {
	for range maxRepairCount {
		outcome, err := s.options.RepairBlock(version.Block.Offset())
		if err != nil {
			return false, err
		}
		var reread [1]ring.Change
		err = s.options.Log.ReadVersions(data, version.Block, reread[:])
		if *version = reread[0]; err != nil || version.Kind != ring.ChangeInvalidate {
			return true, err
		}
		if outcome == RepairFailedChecksumAmbiguous {
			version.Checksum = store.UnknownChecksum
		}
		if outcome != RepairSucceeded {
			return outcome != RepairFailedPeerCurrent, nil
		}
	}
	return false, fmt.Errorf("the block at offset %d is corrupt again after %d repairs", version.Block.Offset(), maxRepairCount)
}
