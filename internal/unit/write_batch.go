package unit

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/target"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/disk"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// writeBatch holds consecutive writes of a session that have passed their checks, so that they share the store's locks
// and one record. It is empty whenever another command starts or nexus.mutex is released, so a drain covers it (safety rule 2).
type writeBatch struct {
	writes   []batchedWrite
	requests []ring.Request // One for each write.
}

type batchedWrite struct {
	task       *target.Task
	permission *permission
}

// tryBatchWrite adds task, which n.request describes, if it is a plain write of whole blocks.
// A part of a block may have to be read from the disk, which the other writes should not wait for.
func (n *nexus) tryBatchWrite(task *target.Task, permission *permission) bool {
	request := &n.request
	if request.Operation != disk.OperationWrite || request.IsFUA || task.IsOrdered() || len(request.Data) == 0 || len(request.Data) != request.ConsumedLength {
		return false
	}
	extent := request.Ranges[0]
	if (extent.Start|extent.End)%base.BlockSize != 0 || n.isLayered(extent.Start) || n.layers.PreparePlainWrite(extent) != nil {
		return false
	}
	n.batch.writes = append(n.batch.writes, batchedWrite{task, permission})
	n.batch.requests = append(n.batch.requests, ring.Request{Extent: extent, Data: request.Data})
	return true
}

// applyBatchedWrites completes the batch. If the volume does not take all of it, each write is made alone, and has its own result.
func (n *nexus) applyBatchedWrites() {
	batch := &n.batch
	if len(batch.writes) == 0 {
		return
	}
	isWritten := n.unit.volume.TryWriteBatch(batch.requests)
	for index, write := range batch.writes {
		request, result := batch.requests[index], target.Result{ConsumedLength: len(batch.requests[index].Data)}
		var err error
		if !isWritten {
			err = n.unit.volume.Write(request.Data, request.Extent.Start)
		}
		n.statistics[writeCount]++
		n.statistics[writtenBytes] += uint64(len(request.Data))
		if err == nil {
			n.unit.faults.landings.recordChange(reservation.Registration{Nexus: n.id, Key: write.permission.key}, request.Extent, request.Data, write.task.CDB.GroupNumber())
		} else {
			result.Err = n.unit.convertStoreError(err, scsi.SenseWriteError)
		}
		n.session.Complete(write.task, result)
	}
	clear(batch.writes)
	clear(batch.requests)
	batch.writes, batch.requests = batch.writes[:0], batch.requests[:0]
}
