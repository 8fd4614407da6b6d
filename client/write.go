package client

import (
	"errors"
	"time"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/writeback"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/retention"
)

const (
	// maxZeroingRecordSize bounds the commands that one record turns into.
	maxZeroingRecordSize = 64 << 20

	minTickInterval = 10 * time.Millisecond
)

// startMutation appends as much of a write, discard or zeroing to the log as it can.
func (n *inode) startMutation(request *Request) (prerequisite step, isStarted bool) {
	n.undoOutdatedWidening(request)
	if n.log.IsRejected() {
		return n.planImmediateMutation(request), false
	}
	if !n.canModify(request.file) {
		return n.afterDrain((*inode).addWriter), false
	}
	if request.isUnresolvedRepetition() {
		return n.afterDrain((*inode).resolveRepetition), false
	}
	if request.file.attachment.isWriteThrough {
		n.checkDestinations(request.file)
	}
	if request.isDeallocation {
		return n.startRemapping(request)
	}
	if request.isFragmented() {
		return n.afterDrain((*inode).mutateThroughServer), false
	}
	request.file.run.include(request)
	if request.Operation == OperationDiscard && n.planDeallocation(request) {
		return n.startRemapping(request)
	} else if request.Operation == OperationWrite {
		n.discards.RecordUse(request.remaining)
	}
	for !request.remaining.IsEmpty() {
		extent, isCached := n.cache.Extents.Find(request.remaining.Start)
		if !isCached || !n.describeAccess(request).IsPermitted(extent) || n.links.Find(extent.Unit) == nil {
			if n.mustMediate(n.mediateWritesUntil) || request.isZeroing() && !n.isImageTaken() {
				return n.startMediatedMutation(request)
			}
			return n.prepareDirectIO(request)
		}
		if n.log.IsMediated() {
			return n.startSaving(), false
		}
		sectors := n.getNextRecordRange(request, extent)
		if sectors.IsEmpty() {
			return (*inode).patchSector, false
		}
		n.recordStart(request, sectors.End)
		if err := n.retain(request.file, retention.Record{Range: sectors, Data: request.getData(sectors)}, extent); errors.Is(err, retention.ErrFull) {
			return nil, false
		} else if err != nil {
			request.finish(err)
			return n.startRequest(request)
		}
		n.recordUnusedRange(request, sectors, extent)
		request.remaining.Start, request.recordCount = sectors.End, request.recordCount+1
	}
	if request.Operation == OperationDiscard {
		n.deferDeallocation(request.file)
	}
	n.acknowledgeMutation(request)
	return nil, true
}

// getNextRecordRange returns the whole sectors at the start of the request that
// fit extent and one record. It is empty if the request starts with a partial sector.
func (n *inode) getNextRecordRange(request *Request, extent base.Extent) base.FileRange {
	sectors := request.remaining.Intersect(extent.Range)
	length := sectors.Length() / base.SectorSize * base.SectorSize
	switch {
	case sectors.Start%base.SectorSize != 0:
		length = 0
	case request.Operation == OperationWrite:
		length = uint64(n.links.LimitTransferSize(int(min(length, retention.MaxRecordSize))))
	case extent.State != base.NoneData:
		length = min(length, maxZeroingRecordSize)
	}
	return base.NewRange(sectors.Start, length)
}

// retain appends a record that lies inside extent, and holds it for the next sync.
func (n *inode) retain(file *File, record retention.Record, extent base.Extent) error {
	if err := n.appendRecord(file, record); err != nil {
		n.flush()
		return err
	}
	if record.Data != nil && extent.State == base.InvalidData {
		// The extent was zeroed before its grant, so all of it is valid from its first write.
		extent.State = base.ReadWriteData
		n.cache.Extents.Insert(extent)
		n.log.AddWrittenExtent(extent)
	}
	if end := writeback.GetDataEnd(record); end > n.committedSize {
		n.size = max(n.size, end)
		n.log.ExtendFile(end)
	}
	switch n.log.Hold(len(record.Data), extent) {
	case writeback.ActionFlush:
		n.flush()
	case writeback.ActionSend:
		n.sendHeldRecords()
	}
	return nil
}

// patchSector retains the first sector of a request that covers it only in
// part. The layout keeps other hosts out between the read and the write.
func (n *inode) patchSector(request *Request) error {
	sector := base.NewRange(request.remaining.Start/base.SectorSize*base.SectorSize, base.SectorSize)
	data := make([]byte, base.SectorSize)
	err := n.readSector(sector.Start, data)

	n.mutex.Lock()
	defer n.mutex.Unlock()
	if isFinal := n.checkReadResult(err); !isFinal {
		return nil
	} else if err != nil {
		return err
	}
	patch := request.remaining.Intersect(sector)
	target := data[patch.Start-sector.Start : patch.End-sector.Start]
	clear(target[copy(target, request.getData(patch)):])
	record := retention.Record{Range: sector, Data: data, PaddingSize: uint32(sector.End - patch.End)}
	extent, _ := n.cache.Extents.Find(sector.Start)
	if !extentio.IsWritable(extent) { // A zeroing inside a hole.
		record = retention.Record{Range: sector}
	}
	n.recordStart(request, patch.End)
	if err := n.retain(request.file, record, extent); errors.Is(err, retention.ErrFull) {
		return retry.ErrTransient
	} else if err != nil {
		return err
	}
	request.remaining.Start, request.recordCount = patch.End, request.recordCount+1
	return nil
}

// readSector reads, for a step, one sector as all retained writes leave it. Those may still wait in their link.
func (n *inode) readSector(offset base.FileOffset, data []byte) error {
	result := make(chan error, 1)
	n.mutex.Lock()
	if !n.log.MustRecover() {
		n.sendHeldRecords()
	}
	commands := new(extentio.CommandList).AddRead(n.cache.Extents, offset, data) // One, or none in a hole.
	for _, command := range commands {
		command.Ordered = true
		command.Completer = initiator.CompleterFunc(func(command *initiator.Command, err error) { result <- extentio.CheckResult(command, err) })
	}
	n.links.Enqueue(commands)
	n.links.Send(n.inFlightCount > 0)
	n.mutex.Unlock()
	if len(commands) == 0 {
		return nil
	}
	return <-result
}

// handleTick sends the records that were already held at the previous tick, shrinks an idle log, and frees deferred discards.
func (n *inode) handleTick(now time.Time) {
	n.mutex.Lock()
	n.startVerifyingSavedWrites()
	if n.log.IsMediated() {
		n.saveIfDue(now)
	} else if n.log.IsHoldExpired() && !n.log.MustRecover() {
		n.sendHeldRecords()
		n.links.Send(n.inFlightCount > 0)
	}
	if err := n.log.Tick(now); err != nil {
		n.client.config.Logger.Warn("cannot shrink a retention log", "file", n.id, "error", err)
	}
	// A deallocation first drains the log, which must not make overwrites wait for a server.
	if n.discards.CheckTimeout(now, !n.log.IsMediated() && !n.log.NeedsCommit() && !n.isDeallocating()) {
		n.advanceAndUnlock()
	} else {
		n.mutex.Unlock()
	}
}
