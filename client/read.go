package client

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/scsi"
)

// maxListedExtentCount bounds the work of one ListRegions.
const maxListedExtentCount = 1024

// Region is a run of a file that either has storage or reads as zeros.
type Region struct {
	Offset, Length int64
	IsHole         bool
}

// directRead is a read whose commands are in flight.
//
// No read is answered from memory alone, because this host may have been paused
// and fenced (safety rule 12). A read of retained data goes to the unit, ordered
// behind those writes, and a read of a hole sends a command that checks the key.
type directRead struct {
	inode        *inode
	request      *Request
	commands     extentio.CommandList
	sectorBuffer []byte // The whole sectors of an unaligned read.
	pendingCount int
	err          error
}

// readSet is the reads of an inode that are in flight.
type readSet struct {
	direct, free []*directRead // All, and those without a request.
	mediated     map[*Request]base.FileRange
}

func (s *readSet) addDirect(n *inode, request *Request) (read *directRead) {
	if last := len(s.free) - 1; last >= 0 {
		read, s.free = s.free[last], s.free[:last]
	} else {
		read = &directRead{inode: n}
		s.direct = append(s.direct, read)
	}
	read.request = request
	return read
}

// conflictsWith reports whether s has a read of some of fileRange that request has to follow.
func (s *readSet) conflictsWith(request *Request, fileRange base.FileRange) bool {
	for read, readRange := range s.mediated {
		if readRange.Overlaps(fileRange) && !request.mayPassRead(read) {
			return true
		}
	}
	return len(s.direct) > len(s.free) && slices.ContainsFunc(s.direct, func(read *directRead) bool {
		return read.request != nil && read.request.remaining.Overlaps(fileRange)
	})
}

// startRead starts a read or a listing of regions.
func (n *inode) startRead(request *Request) (prerequisite step, isStarted bool) {
	if n.log.IsRejected() && !n.ignoresRejectedRecords(request.file) && n.log.Overlaps(request.remaining) {
		return (*inode).readOverRejectedRecords, false
	}
	required := getRequiredRange(request)
	if !n.cache.Covers(required) || len(n.links.AppendMissingUnits(nil, n.cache.Extents, required)) > 0 {
		if n.mustMediate(n.mediateReadsUntil) || request.file.hasRole(companion.ROLE_YIELDED) {
			return n.startMediatedRead(request)
		}
		return n.prepareDirectIO(request)
	}
	if request.file.isImage() && !request.file.attachment.isCurrent {
		return n.startRoleCheck(request)
	}
	if n.log.IsMediated() && !n.log.IsRejected() {
		return n.startSaving(), false
	}
	read := n.reads.addDirect(n, request)
	hasOverlap := false
	if request.Operation == OperationRead {
		hasOverlap = read.addCommands()
	} else {
		request.regions = listRegions(n.cache.Extents, request.remaining)
	}
	if len(read.commands.Commands()) == 0 {
		if request.isConfirmed || mutation.IsDisabled(mutation.ConfirmLocalReads) {
			read.finish()
			return nil, true
		}
		unit, isLinked := n.selectKeyCheckUnit(request.file)
		if !isLinked {
			read.release()
			if n.mustMediate(n.mediateReadsUntil) {
				return n.startMediatedRead(request)
			}
			if unit == 0 {
				return n.startKeyConfirmation(request)
			}
			return n.blockOnCall(request, n.newLoginCall(unit))
		}
		read.commands.AddKeyCheck(unit)
	}
	read.pendingCount = n.enqueueCommands(read.commands.Commands(), read, hasOverlap)
	return nil, true
}

// startKeyConfirmation asks the server whether the key is live. In an image it also completes the cache, for later reads.
func (n *inode) startKeyConfirmation(request *Request) (prerequisite step, isStarted bool) {
	if len(n.recalls) > 0 {
		return nil, false
	}
	e := n.epoch
	if request.file.isImage() {
		n.prefetch.file, n.prefetch.nextOffset = request.file, 0
	}
	return n.blockOnCall(request, &call{
		run:   func() error { return e.Server.Companion.ConfirmKey(n.client.lifetime, e.Server.ClientID, e.Key) },
		apply: func() { request.isConfirmed = true },
	})
}

// getRequiredRange returns the part of a request whose extents must be cached before it can start.
func getRequiredRange(request *Request) base.FileRange {
	if request.Operation == OperationRead || request.Operation == OperationWrite {
		return request.remaining
	}
	return base.NewRange(request.remaining.Start, 1)
}

// addCommands builds the commands of the read, and reports whether they must be ordered behind retained writes.
func (r *directRead) addCommands() (hasOverlap bool) {
	n, request := r.inode, r.request
	sectors, data := extentio.AlignOutward(request.remaining, base.SectorSize), request.getData(request.remaining)
	if sectors != request.remaining {
		r.sectorBuffer = make([]byte, sectors.Length())
		data = r.sectorBuffer
	}
	for start, size := 0, n.links.LimitTransferSize(len(data)); start < len(data); start += size {
		r.commands.AddRead(n.cache.Extents, sectors.Start+base.FileOffset(start), data[start:min(start+size, len(data))])
	}
	n.client.counters.directReadBytes.Add(request.remaining.Length())
	hasOverlap, mustSendHeld := n.log.PlanRead(sectors, n.links.HasWaitingCommands()) // An ordered read would follow all of them.
	if mustSendHeld {
		n.sendHeldRecords()
	}
	return hasOverlap
}

// listRegions describes the prefix of bounds that extents maps without a gap.
func listRegions(extents extentio.Map, bounds base.FileRange) (regions []Region) {
	extentCount := 0
	for extent := range extents.Clip(bounds) {
		if extentCount++; extent.Range.Start != bounds.Start || extentCount > maxListedExtentCount {
			break
		}
		bounds.Start = extent.Range.End
		region := Region{int64(extent.Range.Start), int64(extent.Range.Length()), !extentio.HasData(extent)}
		if last := len(regions) - 1; last >= 0 && regions[last].IsHole == region.IsHole {
			regions[last].Length += region.Length
		} else {
			regions = append(regions, region)
		}
	}
	return regions
}

// Complete implements initiator.Completer.
func (r *directRead) Complete(command *initiator.Command, err error) {
	n := r.inode
	n.mutex.Lock()
	n.inFlightCount--
	if r.err == nil {
		r.err = extentio.CheckResult(command, err)
	}
	if r.pendingCount--; r.pendingCount == 0 {
		r.finish()
	}
	n.advanceAndUnlock()
}

func (r *directRead) finish() {
	n, request := r.inode, r.request
	if r.sectorBuffer != nil {
		copy(request.getData(request.remaining), r.sectorBuffer[request.remaining.Start%base.SectorSize:])
	}
	if n.checkReadResult(r.err) {
		n.complete(request, r.err)
	} else {
		n.repeatRead(request)
	}
	r.release()
}

func (r *directRead) release() {
	r.commands.Reset()
	r.request, r.sectorBuffer, r.err = nil, nil, nil
	r.inode.reads.free = append(r.inode.reads.free, r)
}

// checkReadResult reports whether a read's result stands. If not, it is repeated after
// a recovery. That includes a successful read, if a write before it may have failed.
func (n *inode) checkReadResult(err error) (isFinal bool) {
	if err != nil && !scsi.IsRejection(err) {
		n.epoch.CheckRevocation(err)
		n.log.RequireRecovery()
	}
	return !n.log.MustRecover()
}
