package client

import (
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
// and fenced (safety rule 12). A read of dirty data goes to the unit, ordered
// behind those writes, and a read of a hole sends a command that checks the key.
type directRead struct {
	inode        *inode
	request      *Request
	commands     extentio.CommandList
	sectorBuffer []byte // The whole sectors of an unaligned read.
	pendingCount int
	err          error
}

// startRead starts a read or a listing of regions.
func (n *inode) startRead(request *Request) (prerequisite step, isStarted bool) {
	if n.pipeline.Rejection() != nil && n.pipeline.IsDirty(request.remaining) {
		return (*inode).readOverRejectedRecords, false
	}
	required := getRequiredRange(request)
	if _, hasGap := n.cache.Extents().FindGap(required); hasGap || len(n.sessions.AppendMissingUnits(nil, n.cache.Extents(), required)) > 0 {
		if n.mustMediate(n.mediateReadsUntil) || request.file.hasRole(companion.ROLE_YIELDED) {
			return n.startMediatedRead(request)
		}
		return n.prepareDirectIO(request)
	}
	if request.file.isImage() && !request.file.attachment.isCurrent {
		return (*inode).checkRole, false
	}
	if n.isLogMediated() && n.pipeline.Rejection() == nil {
		return n.startSaving(), false
	}
	mustWait := n.yieldToOtherFiles()
	if mustWait {
		return nil, false
	}
	n.flow.Add(len(request.Data))
	n.readingSize += len(request.Data)
	read, isReused := n.freeReads.Pop()
	if !isReused {
		read = &directRead{inode: n}
		n.reads = append(n.reads, read)
	}
	read.request = request

	hasOverlap := false
	if request.Operation == OperationRead {
		hasOverlap = read.addCommands()
	} else {
		request.regions = listRegions(n.cache.Extents(), request.remaining)
	}
	if len(read.commands.Commands()) == 0 {
		if mutation.IsDisabled(mutation.ConfirmLocalReads) {
			read.finish()
			return nil, true
		}
		extent, _ := n.cache.Extents().Find(required.Start)
		read.commands.AddKeyCheck(extent.Unit)
	}
	read.pendingCount = n.enqueueReadCommands(read.commands.Commands(), read, hasOverlap)
	return nil, true
}

// getRequiredRange returns the part of a request whose extents must be cached before it can start.
func getRequiredRange(request *Request) base.FileRange {
	if request.Operation == OperationRead || request.Operation == OperationWrite {
		return request.remaining
	}
	return base.NewRange(request.remaining.Start, 1)
}

// addCommands builds the commands of the read, and reports whether they must be ordered behind dirty records.
func (r *directRead) addCommands() (hasOverlap bool) {
	n, request := r.inode, r.request
	sectors, data := extentio.AlignOutward(request.remaining, base.SectorSize), request.getData(request.remaining)
	if sectors != request.remaining {
		r.sectorBuffer = make([]byte, sectors.Length())
		data = r.sectorBuffer
	}
	r.commands.AddRead(n.cache.Extents(), sectors.Start, data)
	n.client.counters.directReadBytes.Add(request.remaining.Length())
	return n.pipeline.PrepareRead(sectors)
}

// enqueueReadCommands passes commands that change no data to their sessions, and returns their count.
func (n *inode) enqueueReadCommands(commands []*extentio.Command, completer initiator.Completer, isOrdered bool) int {
	extentio.PrepareCommands(commands, completer, isOrdered)
	n.sessions.Enqueue(commands)
	n.readCommandCount += len(commands)
	return len(commands)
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
	n.readCommandCount--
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
	n.readingSize -= len(request.Data)
	if r.sectorBuffer != nil {
		copy(request.getData(request.remaining), r.sectorBuffer[request.remaining.Start%base.SectorSize:])
	}
	if n.checkReadResult(r.err) {
		n.complete(request, r.err)
	} else {
		n.waiting.pushFront(request)
	}
	r.commands.Reset()
	r.request, r.sectorBuffer, r.err = nil, nil, nil
	n.freeReads.Push(r)
}

// checkReadResult reports whether a read's result stands. If not, it is repeated after
// a recovery. That includes a successful read, if a write before it may have failed.
func (n *inode) checkReadResult(err error) (isFinal bool) {
	if err != nil && !scsi.IsRejection(err) {
		n.epoch.checkRevocation(err)
		n.pipeline.Interrupt()
	}
	return n.pipeline.IsRunning()
}
