package survey

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/archive"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// scanBatchSize is what a scan reads concurrently.
const scanBatchSize = 16 * reuselog.MaxReadSize

// ScanForLabel returns the label group of a disk that has grown, if any, and gives a third-party disk its Incarnation.
// The last label on a disk is its own: guests' data and the labels of earlier additions lie below it.
func (c Config) ScanForLabel(ctx context.Context, disk *Disk) ([]base.DeviceRange, error) {
	readBlocks := func(blocks base.DeviceRange) ([]byte, error) { return disk.ReadBlocks(ctx, blocks) }
	unit := metadata.Unit{UnitSpec: metadata.UnitSpec{Size: reuselog.GetAllocatableSize(disk.deviceSize)}}
	if _, err := reuselog.CheckIncarnation(&unit, disk.deviceSize, readBlocks); !errors.Is(err, reuselog.ErrNoReuseLog) {
		return nil, nil // It has not grown.
	}
	c.Logger.Info("scanning a disk for its label, because it may have grown; a backup makes that unnecessary", "disk", disk.Name)
	end, err := disk.findLastLabelEnd(ctx, base.DeviceRange{End: base.DeviceOffset(disk.deviceSize - disk.deviceSize%base.BlockSize)})
	if err != nil || end == 0 {
		return nil, err
	}
	group := archive.GetLabelGroupBefore(end)
	if disk.Spec.ThirdParty { // The reuse log's first slots precede the label.
		data, err := disk.readIntactBlocks(ctx, base.DeviceRange{Start: end - min(end, archive.GetLabelGroups(0)[1].End), End: group.Start})
		if err != nil {
			return nil, err
		}
		for block := range slices.Chunk(data, reuselog.RecordSize) {
			if incarnation, isValid := reuselog.DecodeIncarnation(block); isValid {
				disk.Spec.Incarnation = incarnation
			}
		}
	}
	return []base.DeviceRange{group}, nil
}

// findLastLabelEnd returns the end of the last label block in blocks, or 0.
func (d Disk) findLastLabelEnd(ctx context.Context, blocks base.DeviceRange) (end base.DeviceOffset, err error) {
	if d.isHole(ctx, blocks) {
		return 0, nil
	}
	if blocks.Length() > scanBatchSize {
		middle := blocks.Start + base.DeviceOffset(blocks.Length()/2/base.BlockSize*base.BlockSize)
		if end, err = d.findLastLabelEnd(ctx, base.DeviceRange{Start: middle, End: blocks.End}); end != 0 || err != nil {
			return end, err
		}
		return d.findLastLabelEnd(ctx, base.DeviceRange{Start: blocks.Start, End: middle})
	}
	var parts [scanBatchSize / reuselog.MaxReadSize][]byte
	var failures [len(parts)]error
	var group sync.WaitGroup
	for index := range parts {
		if part := blocks.Intersect(base.NewRange(blocks.Start+base.DeviceOffset(index*reuselog.MaxReadSize), reuselog.MaxReadSize)); !part.IsEmpty() {
			group.Go(func() { parts[index], failures[index] = d.readIntactBlocks(ctx, part) })
		}
	}
	group.Wait()
	offset := blocks.Start
	for index, part := range parts {
		if failures[index] != nil {
			return 0, failures[index]
		}
		for block := range slices.Chunk(part, base.BlockSize) {
			if offset += base.BlockSize; archive.IsLabelBlock(block) {
				end = offset
			}
		}
	}
	return end, nil
}

// readIntactBlocks returns zeros for the unreadable ones of blocks, unless that is all of them.
func (d Disk) readIntactBlocks(ctx context.Context, blocks base.DeviceRange) ([]byte, error) {
	data, err := d.ReadBlocks(ctx, blocks)
	if err == nil {
		return data, nil
	}
	data, err = make([]byte, blocks.Length()), fmt.Errorf("read bytes %d to %d: %w", blocks.Start, blocks.End, err)
	for offset := blocks.Start; offset < blocks.End; offset += base.BlockSize {
		if block, blockErr := d.ReadBlocks(ctx, base.NewRange(offset, base.BlockSize)); blockErr == nil {
			copy(data[offset-blocks.Start:], block)
			err = nil
		}
	}
	return data, err
}

func (r *surveyedReplica) isHole(ctx context.Context, blocks base.DeviceRange) bool {
	end, err := r.client.SeekData(ctx, control.SeekRequest{ProcessID: r.status.ProcessID, Offset: blocks.Start})
	return err == nil && end >= blocks.End
}

func (d *thirdPartyDevice) isHole(ctx context.Context, blocks base.DeviceRange) bool {
	end, isDeallocated := d.session.ReadProvisioningRun(ctx, blocks)
	return isDeallocated && end == blocks.End
}
