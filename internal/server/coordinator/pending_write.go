package coordinator

import (
	"bytes"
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
	"github.com/fencefs/fencefs/internal/server/units"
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
	file, _ := c.getFile(a.file)
	a.remaining, a.logsTransfers = requested, !file.IsImage && a.Request != metadata.RequestID{}
	c.View(func(state *metadata.State) {
		if write, found := state.FindPendingWrite(a.Request); found {
			a.remaining = requested.Difference(requested.Difference(write.Remaining))
		}
	})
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

// computeChecksum uses no CRC, which is equal for all sectors that contain their own.
func computeChecksum(data []byte) uint64 {
	digest := sha256.Sum256(data)
	return binary.BigEndian.Uint64(digest[:])
}

func computeChecksums(segment Segment) (checksums []uint64) {
	for _, part := range listSectorParts(segment.getRange()) {
		checksums = append(checksums, computeChecksum(segment.clip(part).Data))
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
		command.Transfers = append(command.Transfers, metadata.Transfer{Range: part.Range, Checksums: checksums[index]})
	}
	matches, err := c.findMatchingRanges(a.file, command.Transfers, false)
	if err != nil {
		return err
	}
	for index, match := range matches {
		command.Transfers[index].Unchanged = match
	}
	_, err = proposeFor(c, a, command)
	a.Origin = nil // A reverted leader lacks the entry that follows the write.
	return err
}

// writeSegmentsOnce is writeSegments for disjoint segments. It removes them from a.remaining.
func (c *Coordinator) writeSegmentsOnce(a *access, segments []Segment, extents [][]base.Extent, recordCounters units.CounterRecorder) error {
	if len(segments) == 0 || !a.logsTransfers {
		return c.writeSegments(a, segments, extents, recordCounters)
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
	err := c.writeSegments(a, segments, extents, recordCounters)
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
	if a.logsTransfers {
		if err := c.beginWrite(a, parts, make([][]uint64, len(parts))); err != nil {
			return err
		}
	}
	err = c.runWrite(a, c.Units.LogFlushCounters, func(ctx context.Context, sessions extentio.Sessions) error {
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
		saved, err := c.findSavedRanges(write)
		if err != nil {
			return err
		}
		if _, err := Propose(c, metadata.RequestID{}, metadata.ResolveWrite{ID: write.ID, Saved: saved}); err != nil {
			return err
		}
	}
	return nil
}

// findSavedRanges returns the bytes at which write has taken effect, once they are durable. If only unchanged
// bytes match, it has had no effect, and omitting them would mix its retransmission with another host's write.
func (c *Coordinator) findSavedRanges(write metadata.PendingWrite) (saved metadata.RangeSet, err error) {
	matches, err := c.findMatchingRanges(write.ID.File, write.Transfers, true)
	file, _ := c.getFile(write.ID.File)
	hasEffect := false
	for index, match := range matches {
		match = match.Intersect(base.FileRange{End: base.FileOffset(file.Size)}) // zeroAbandonedTail erases the rest.
		saved, hasEffect = saved.Union(match), hasEffect || len(match.Difference(write.Transfers[index].Unchanged)) > 0
	}
	if !hasEffect {
		return nil, err
	}
	return saved, nil
}

// findMatchingRanges returns, for each of transfers, the bytes at which the file has its data. Nothing matches if the unit rejects a command.
func (c *Coordinator) findMatchingRanges(id base.FileID, transfers []metadata.Transfer, mustFlush bool) ([]metadata.RangeSet, error) {
	var list extentio.CommandList
	stored, matches := make([]Segment, len(transfers)), make([]metadata.RangeSet, len(transfers))
	for index, transfer := range transfers {
		_, extents, err := c.mapRead(id, transfer.Range)
		if err != nil {
			return nil, err
		}
		sectors := extentio.AlignOutward(transfer.Range, base.SectorSize)
		stored[index] = Segment{sectors.Start, make([]byte, sectors.Length())}
		list.AddRead(extents, sectors.Start, stored[index].Data)
	}
	err := c.Units.RunRead(func(ctx context.Context, sessions extentio.Sessions) error {
		if mustFlush { // The interrupted write has not logged its counter.
			return c.Units.WithLoggedFlushes(func(ctx context.Context, sessions extentio.Sessions) error {
				return executeDurably(ctx, sessions, &list)
			})(ctx, sessions)
		}
		return sessions.Execute(ctx, list.Commands())
	})
	if scsi.IsRejection(err) {
		return matches, nil
	} else if err != nil {
		return nil, err
	}
	for index, transfer := range transfers {
		for sector, part := range listSectorParts(transfer.Range) {
			data := stored[index].clip(part).Data
			if len(transfer.Checksums) == 0 && bytes.Count(data, []byte{0}) == len(data) || len(transfer.Checksums) > 0 && computeChecksum(data) == transfer.Checksums[sector] {
				matches[index] = matches[index].Add(part)
			}
		}
	}
	return matches, nil
}

// addResolutionJobs resolves the writes of earlier terms, so that their outcomes are known when their sessions expire.
func (c *Coordinator) addResolutionJobs(context.Context) {
	for _, id := range c.Clone().ListFilesWithUnresolvedWrites() {
		c.addAccessJob(fmt.Sprint("an interrupted write of file ", id), c.newResolution(id))
	}
}

// newResolution returns an access that resolves all writes of a file.
func (c *Coordinator) newResolution(id base.FileID) *access {
	a := &access{kind: accessRead, operation: "check of an interrupted write", file: id, held: base.WholeFile()}
	a.attempt = func() error { return c.resolveWrites(id, a.held) }
	return a
}

// ResolveFailedWrite is metadata.State.FindFailedWrite that first resolves the write, and waits until what it has freed is recorded.
func (c *Coordinator) ResolveFailedWrite(ctx context.Context, host string, id base.FileID, request metadata.RequestID) (write metadata.PendingWrite, found bool, err error) {
	findWrite := func(state *metadata.State) { write, found = state.FindFailedWrite(host, id, request) }
	if c.View(findWrite); len(write.Transfers) > 0 {
		err = c.runAccess(ctx, c.newResolution(id))
		c.View(findWrite)
	}
	if err == nil && found {
		err = c.Units.WaitForFrees(ctx, func(free metadata.PendingFree) bool {
			return free.File == id && free.Client == request.Session.Client()
		})
	}
	return write, found, err
}

// addAccessJob attempts a until it succeeds. It does not queue, because the requests in the queue may wait for it.
func (c *Coordinator) addAccessJob(subject string, a *access) {
	c.Units.Jobs.Add(reclaimJob, subject, func(ctx context.Context) (jobs.Progress, error) {
		err := c.attemptAccess(ctx, a)
		return jobs.Progress{IsDone: err == nil}, err
	})
}
