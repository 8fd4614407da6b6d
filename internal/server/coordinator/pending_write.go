package coordinator

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/jobs"
)

// Data reaches a unit before the log has the result of its request. If the request is interrupted in
// between, other hosts can read and overwrite that data, and a retransmission must not bring it back.
//
// So on an ordinary file, a metadata.BeginWrite with checksums precedes the data. Before anything else
// changes the range of an interrupted write, the leader resolves it: it reads and flushes the range,
// and logs which bytes match. The retransmission writes only the others.

func (c *Coordinator) hasPendingWrite(a *access) (found bool) {
	c.View(func(state *metadata.State) { _, found = state.FindPendingWrite(a.Request) })
	return found
}

// loadRemainingRanges starts an attempt to change requested.
func (c *Coordinator) loadRemainingRanges(a *access, requested metadata.RangeSet) {
	a.remaining = requested
	c.View(func(state *metadata.State) {
		if write, found := state.FindPendingWrite(a.Request); found {
			a.remaining = requested.Difference(requested.Difference(write.Remaining))
		}
	})
}

// logsTransfers is false for an image, which refuses a retransmission after another host's write.
func (c *Coordinator) logsTransfers(a *access) bool {
	file, _ := c.getFile(a.file)
	return !file.IsImage && a.Request != metadata.RequestID{} && c.isEnabled(metadata.BeginWrite{})
}

// clipSegments returns disjoint segments that have the effect of segments inside ranges.
func clipSegments(segments []Segment, ranges metadata.RangeSet) (clipped []Segment) {
	for _, segment := range slices.Backward(segments) {
		for _, part := range slices.Backward(ranges.Intersect(segment.getRange())) {
			clipped = append(clipped, segment.clip(part))
		}
		ranges = ranges.Subtract(segment.getRange())
	}
	slices.Reverse(clipped)
	return clipped
}

// listSectorParts splits fileRange at the boundaries of sectors.
func listSectorParts(fileRange base.FileRange) (parts []base.FileRange) {
	for start := fileRange.Start - fileRange.Start%base.SectorSize; start < fileRange.End; start += base.SectorSize {
		parts = append(parts, fileRange.Intersect(base.NewRange(start, base.SectorSize)))
	}
	return parts
}

// computeChecksums uses no CRC, which is equal for all sectors that contain their own.
func computeChecksums(segment Segment) (checksums []uint64) {
	for _, part := range listSectorParts(segment.getRange()) {
		digest := sha256.Sum256(segment.clip(part).Data)
		checksums = append(checksums, binary.BigEndian.Uint64(digest[:]))
	}
	return checksums
}

// listCommandParts returns the parts of extents in fileRange that commands of commandSize bytes cover.
func listCommandParts(extents extentio.Map, fileRange base.FileRange, commandSize base.FileOffset) (parts []base.Extent) {
	for extent := range extents.Clip(extentio.AlignOutward(fileRange, base.SectorSize)) {
		for start := extent.Range.Start; start < extent.Range.End && extentio.HasData(extent); start += commandSize {
			parts = append(parts, extent.Clip(fileRange.Intersect(base.FileRange{Start: start, End: start + commandSize})))
		}
	}
	return parts
}

// beginWrite logs that a is about to write parts, each with the checksums of its index.
func (c *Coordinator) beginWrite(a *access, parts []base.Extent, checksums [][]uint64) error {
	command := metadata.BeginWrite{File: a.file, Remaining: a.remaining}
	for index, part := range parts {
		processID, err := c.Units.GetProcessID(part.Unit)
		if err != nil {
			return err
		}
		command.Transfers = append(command.Transfers, metadata.Transfer{Range: part.Range, Checksums: checksums[index], UnitProcessID: processID})
	}
	_, err := proposeFor(c, a, command)
	a.Origin = nil // A reverted leader lacks the entry that follows the write.
	return err
}

// writeSegmentsOnce is writeSegments for disjoint segments. It removes them from a.remaining.
func (c *Coordinator) writeSegmentsOnce(a *access, segments []Segment, extents [][]base.Extent) error {
	if len(segments) == 0 || !c.logsTransfers(a) {
		return c.writeSegments(a, segments, extents)
	}
	var parts []base.Extent
	var checksums [][]uint64
	remaining := a.remaining
	for index, segment := range segments {
		remaining = remaining.Subtract(segment.getRange())
		for _, part := range listCommandParts(extents[index], segment.getRange(), extentio.MaxTransferSize) {
			parts, checksums = append(parts, part), append(checksums, computeChecksums(segment.clip(part.Range)))
		}
	}
	if err := c.beginWrite(a, parts, checksums); err != nil {
		return err
	}
	err := c.writeSegments(a, segments, extents)
	if err == nil {
		a.remaining = remaining
	}
	return err
}

// zeroBlocksOnce durably zeroes the data in blocks, and then removes them from a.remaining.
func (c *Coordinator) zeroBlocksOnce(a *access, blocks base.FileRange) error {
	extents, err := c.prepareWrite(a, blocks, true)
	parts := listCommandParts(extents, blocks, extentio.MaxZeroingSize)
	if err != nil || len(parts) == 0 {
		return err
	}
	if c.logsTransfers(a) {
		if err := c.beginWrite(a, parts, make([][]uint64, len(parts))); err != nil {
			return err
		}
	}
	err = c.runWrite(a, func(ctx context.Context, sessions extentio.Sessions) error {
		return zeroExtents(ctx, sessions, parts)
	})
	if err == nil {
		a.remaining = a.remaining.Subtract(blocks)
	}
	return err
}

// resolveWrites resolves the writes that overlap held. The caller holds that range, so none of them is in progress.
func (c *Coordinator) resolveWrites(id base.FileID, held base.FileRange) error {
	var writes []metadata.PendingWrite
	c.View(func(state *metadata.State) { writes = state.ListUnresolvedWrites(id, held) })
	for _, write := range writes {
		command := metadata.ResolveWrite{ID: write.ID}
		for _, transfer := range write.Transfers {
			saved, err := c.findSavedRanges(id, transfer)
			if err != nil {
				return err
			}
			command.Saved = command.Saved.Union(saved)
		}
		if _, err := Propose(c, metadata.RequestID{}, command); err != nil {
			return err
		}
	}
	return nil
}

// findSavedRanges returns the bytes at which transfer has taken effect, once they are durable.
func (c *Coordinator) findSavedRanges(id base.FileID, transfer metadata.Transfer) (saved metadata.RangeSet, err error) {
	sectors := extentio.AlignOutward(transfer.Range, base.SectorSize)
	file, extents, err := c.mapRead(id, transfer.Range)
	if err != nil {
		return nil, err
	}
	stored := Segment{sectors.Start, make([]byte, sectors.Length())}
	err = c.Units.RunRead(func(ctx context.Context, sessions extentio.Sessions) error {
		var list extentio.CommandList
		list.AddRead(extents, stored.Offset, stored.Data)
		return executeDurably(ctx, sessions, &list)
	})
	if scsi.IsRejection(err) { // What is unreadable is written again.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if len(transfer.Checksums) == 0 {
		transfer.Checksums = computeChecksums(Segment{transfer.Range.Start, make([]byte, transfer.Range.Length())})
	}
	checksums := computeChecksums(stored.clip(transfer.Range))
	for index, part := range listSectorParts(transfer.Range) {
		if checksums[index] == transfer.Checksums[index] {
			saved = saved.Add(part)
		}
	}
	// Only a unit's crash tears a command. Without one, the sectors of a partial match had that data before.
	if processID, _ := c.Units.GetProcessID(extents[0].Unit); processID != 0 && processID == transfer.UnitProcessID && !saved.Covers(transfer.Range) {
		return nil, nil
	}
	return saved.Intersect(base.FileRange{End: base.FileOffset(file.Size)}), nil // zeroAbandonedTail erases the rest.
}

// addResolutionJobs resolves the writes of earlier terms, so that their outcomes are known when their sessions expire.
func (c *Coordinator) addResolutionJobs(context.Context) {
	for _, id := range c.Clone().ListFilesWithUnresolvedWrites() {
		a := &access{kind: accessRead, operation: "check of an interrupted write", file: id, held: base.WholeFile()}
		a.attempt = func() error { return c.resolveWrites(id, a.held) }
		c.addAccessJob(fmt.Sprint("an interrupted write of file ", id), a)
	}
}

// addAccessJob attempts a until it succeeds. It does not queue, because the requests in the queue may wait for it.
func (c *Coordinator) addAccessJob(subject string, a *access) {
	c.Units.Jobs.Add(reclaimJob, subject, func(ctx context.Context) (jobs.Progress, error) {
		err := c.attemptAccess(ctx, a)
		return jobs.Progress{IsDone: err == nil}, err
	})
}
