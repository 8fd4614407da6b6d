package unit

import (
	"bytes"
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/target"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/disk"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/layer"
	"github.com/fencefs/fencefs/internal/unit/mirror"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// prefetchTasks announces each READ (16) and WRITE (16) to the store.
func (n *nexus) prefetchTasks(tasks []target.Task) {
	extents := n.prefetchExtents[:0]
	for index := range tasks {
		if cdb := &tasks[index].CDB; cdb.Opcode() == scsi.OpWrite16 || cdb.Opcode() == scsi.OpRead16 {
			address, sectorCount := cdb.AddressAndLength()
			extents = append(extents, base.NewRange(base.DeviceOffset(address*base.SectorSize), sectorCount*base.SectorSize))
		}
	}
	n.unit.store.Prefetch(extents)
}

// accessMedium runs n.request, the decoded form of task.
func (n *nexus) accessMedium(task *target.Task, permission *permission) error {
	request := &n.request
	switch request.Operation {
	case disk.OperationRead:
		n.startRead(task)
		return nil
	case disk.OperationGetLBAStatus:
		return n.startGetLBAStatus(task)
	case disk.OperationLayerCommand:
		n.startLayerCommand(task)
		return nil
	case disk.OperationFlush:
		n.statistics[flushCount]++
	default:
		if task.IsOrdered() {
			n.reads.Wait()
		}
		if err := n.applyChange(task, permission); err != nil {
			return n.unit.convertStoreError(err, scsi.SenseWriteError)
		}
		if !request.IsFUA {
			n.session.Complete(task, target.Result{ConsumedLength: request.ConsumedLength})
			return nil
		}
	}
	reply := n.newReply(task, 0)
	reply.result.ConsumedLength, reply.needsFlush = request.ConsumedLength, true
	n.finishReply(reply)
	return nil
}

func (n *nexus) applyChange(task *target.Task, permission *permission) (err error) {
	request := &n.request
	for _, extent := range request.Ranges {
		switch {
		case request.Operation == disk.OperationWrite && len(request.Data) > 0:
			err = n.writeMedium(request.Data, extent.Start)
			n.statistics[writeCount]++
			n.statistics[writtenBytes] += uint64(len(request.Data))
		case request.Operation == disk.OperationWriteSame:
			err = n.writeRepeatedly(task, extent)
		case request.Operation == disk.OperationDeallocate && !extent.IsEmpty():
			err = n.deallocateMedium(extent, permission)
		default:
			continue
		}
		if err != nil {
			return err
		}
		n.unit.faults.landings.recordChange(reservation.Registration{Nexus: n.id, Key: permission.key}, extent, request.Data, task.CDB.GroupNumber())
	}
	return nil
}

// writeRepeatedly runs a WRITE SAME. That can take minutes, so it stops when a preempt or a new session has to drain it.
func (n *nexus) writeRepeatedly(task *target.Task, extent base.DeviceRange) error {
	const maxSectorCount = 512
	pattern := bytes.Repeat(n.request.Data, int(min(maxSectorCount, extent.Length()/base.SectorSize)))
	for ; !extent.IsEmpty(); extent.Start += base.DeviceOffset(len(pattern)) {
		if n.session.Err() != nil || n.checkTask(task, n.permission.Load()) != nil {
			return scsi.ErrTaskAborted
		}
		if err := n.writeMedium(pattern[:min(uint64(len(pattern)), extent.Length())], extent.Start); err != nil {
			return err
		}
	}
	return nil
}

// minConcurrentReadLength is the size from which a busy session leaves even a read from memory to another goroutine.
const minConcurrentReadLength = 128 << 10

func (n *nexus) startRead(task *target.Task) {
	extent := n.request.Ranges[0]
	if !n.session.AddBufferedLength(int(extent.Length())) { // The reply subtracts it.
		n.session.Discard(task)
		return
	}
	n.statistics[readCount]++
	n.statistics[readBytes] += extent.Length()
	reply := n.newReply(task, int(extent.Length()))
	reply.needsFlush = n.request.IsFUA
	reply.result.Buffer = target.NewDataBuffer(int(extent.Length()))
	reply.result.Data = *reply.result.Buffer
	isConcurrent := extent.Length() >= minConcurrentReadLength && n.backlog.getSize() > reply.getBacklogSize()
	switch {
	case extent.IsEmpty() || !isConcurrent && n.tryReadMedium(reply.result.Data, extent.Start): // A key check must not touch the medium.
		n.finishReply(reply)
	case task.IsOrdered():
		reply.readData(extent)
		n.finishReply(reply)
	default: // Reads that wait for the disk run concurrently.
		n.reads.Go(func() {
			reply.readData(extent)
			if reply.startBarrier() {
				reply.sendLater()
			}
		})
	}
}

func (r *reply) readData(extent base.DeviceRange) {
	if err := r.nexus.readMedium(r.result.Data, extent.Start); err != nil {
		r.result.Err = r.nexus.unit.convertStoreError(err, scsi.SenseUnrecoveredReadError)
	}
}

func (n *nexus) startGetLBAStatus(task *target.Task) error {
	extent := n.request.Ranges[0]
	run, err := n.getAllocationStatus(extent)
	if err != nil {
		return n.unit.convertStoreError(err, scsi.SenseUnrecoveredReadError)
	}
	reply := n.newReply(task, 0)
	reply.result.Data = disk.TruncateReply(&task.CDB, disk.EncodeLBAStatus(base.NewRange(extent.Start, run.Length), run.IsAllocated))
	n.finishReply(reply)
	return nil
}

// convertStoreError returns the outcome of a command whose access to the store failed.
func (u *unit) convertStoreError(err error, mediumError scsi.Sense) error {
	switch {
	case errors.Is(err, scsi.ErrTaskAborted), errors.Is(err, mirror.ErrNotPrimary), errors.Is(err, layer.ErrClosed):
		return err
	case errors.Is(err, store.ErrFailed):
		u.failStorage(err)
		return err
	case errors.Is(err, layer.ErrUnknownLayer):
		return scsi.SenseUnknownLayer.Err()
	case errors.Is(err, layer.ErrIncomplete):
		return scsi.SenseLayerCopyIncomplete.Err()
	case errors.Is(err, layer.ErrConflict):
		u.node.Logger.Warn("refusing a layer command", "error", err)
		return scsi.SenseLayerConflict.Err()
	}
	u.statistics[mediumErrorCount].Add(1)
	u.errorLog.Do(func() { u.node.Logger.Error("medium access failed", "error", err) })
	if errors.Is(err, store.ErrNoSpace) {
		u.hasRefusedWrite.Store(true)
		return scsi.SenseSpaceAllocationFailed.Err()
	}
	return mediumError.Err()
}
