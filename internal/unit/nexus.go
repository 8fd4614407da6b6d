package unit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/fairness"
	"github.com/fencefs/fencefs/internal/iscsi/target"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/disk"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/layer"
)

// nexus runs the commands of one session. It implements target.Nexus.
type nexus struct {
	// Constant.
	unit    *unit
	session *target.Session
	id      reservation.Nexus
	disk    disk.Disk
	layers  layer.Volume
	flow    fairness.Flow
	closed  chan struct{}

	receiptSigner *control.ReceiptSigner     // Used only by GetFlushReceipt.
	permission    atomic.Pointer[permission] // Stored under unit.mutex.
	hasAttention  atomic.Bool
	attentions    []scsi.Sense // Guarded by unit.mutex.
	reads         sync.WaitGroup
	layerCommands sync.WaitGroup
	backlog       backlog
	// withdrawalCount counts the losses of writable ranges. A ping has followed settledWithdrawalCount of them.
	withdrawalCount, settledWithdrawalCount atomic.Uint64

	// mutex is held from the permission check of a command to the end of its change to the medium.
	mutex              sync.Mutex
	request            disk.Request // The command being run.
	spareReply         *reply
	statistics         statistics // Of the current batch.
	hasPendingFlush    bool       // In the current batch.
	hasDeferredBarrier bool       // In the current batch.
	replySize          int        // Of the current batch, in bytes.
	heldTasks          []heldTask
	batch              writeBatch
	prefetchExtents    [16]base.DeviceRange
}

// newNexus runs under u.mutex.
func newNexus(u *unit, session *target.Session, designator control.Designator) *nexus {
	n := &nexus{
		unit:    u,
		session: session,
		id:      reservation.Nexus(session.InitiatorPort),
		disk:    disk.Disk{Designator: designator, Size: u.getSizeLocked(), MaxTransferLength: target.MaxTransferLength},
		layers:  u.layers,
		closed:  make(chan struct{}),
		flow:    u.flows.NewFlow(),
	}
	n.disk.HasLayers = !u.settings.Standalone && n.disk.Size <= base.MaxLayeredUnitSize
	n.backlog.decreased.L = &n.backlog.mutex
	return n
}

// Execute waits for the backlog outside the mutex, so that a fence does not wait for the disk or the mirror.
func (n *nexus) Execute(tasks []target.Task) (hasPendingFlush bool) {
	for len(tasks) > 0 {
		isAdmitted := n.runAdmitted(tasks, func() {
			tasks = tasks[n.startTasks(tasks):]
			hasPendingFlush = hasPendingFlush || n.hasPendingFlush
		})
		if !isAdmitted {
			for index := range tasks {
				n.session.Discard(&tasks[index])
			}
			return false
		}
		n.backlog.waitUntilAtMost(maxBacklogSize)
	}
	return hasPendingFlush
}

// startTasks stops early once its replies have reached maxBacklogSize. Their size
// follows from the CDBs, whatever transfer length the initiator announced.
func (n *nexus) startTasks(tasks []target.Task) (count int) {
	n.hasPendingFlush, n.replySize = false, 0
	for ; count < len(tasks) && n.replySize < maxBacklogSize; count++ {
		if count%len(n.prefetchExtents) == 0 {
			n.prefetchTasks(tasks[count:min(count+len(n.prefetchExtents), len(tasks))])
		}
		if err := n.startTask(&tasks[count]); err != nil {
			n.session.Complete(&tasks[count], target.Result{Err: err})
		}
	}
	n.applyBatchedWrites()
	return count
}

// runBatch calls run under the mutex, and adds its statistics to the unit's.
func (n *nexus) runBatch(run func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	startTime := time.Now()
	n.session.SetHasNeighbor(n.flow.HasNeighbor(startTime))
	run()
	if n.hasDeferredBarrier {
		n.hasDeferredBarrier = false
		n.unit.volume.SendBarriers()
	}
	n.statistics.shareDuration(time.Since(startTime))
	n.unit.statistics.moveFrom(&n.statistics)
}

// startTask completes task now or later, unless it returns the error that ends it.
func (n *nexus) startTask(task *target.Task) error {
	if task.LUN != 0 {
		return n.completeWith(task, n.disk.DescribeMissingLUN)
	}
	permission := n.permission.Load()
	if err := n.checkTask(task, permission); err != nil {
		if scsi.HasStatus(err, scsi.StatusReservationConflict) {
			n.statistics[conflictCount]++
		}
		return err
	}
	if n.request.Operation == disk.OperationFlush && task.CDB.GroupNumber() == fairness.SmallFlushGroup {
		n.flow.RecordSmallFlush(time.Now())
	}
	isHeld := n.unit.faults.isQueueHeld.Load() || len(n.heldTasks) > 0
	if !isHeld && !n.hasAttention.Load() && n.tryBatchWrite(task, permission) {
		return nil
	}
	n.applyBatchedWrites()
	opcode := task.CDB.Opcode()
	switch {
	case opcode == scsi.OpRequestSense: // It reports and clears a unit attention (SAM-5 §5.14).
		return n.completeWith(task, func(cdb *scsi.CDB) ([]byte, error) { return disk.ReportSense(cdb, n.takeAttention) })
	case n.hasAttention.Load() && opcode != scsi.OpInquiry && opcode != scsi.OpReportLUNs:
		return n.takeAttention().Err()
	case opcode == scsi.OpPersistentReserveIn || opcode == scsi.OpPersistentReserveOut:
		return n.startReservationCommand(task)
	case n.request.Operation == disk.OperationNone:
		return n.completeWith(task, n.disk.Describe)
	case isHeld:
		return n.holdTask(task, permission)
	}
	return n.accessMedium(task, permission)
}

// checkTask decodes task into n.request, and fails unless permission allows it.
func (n *nexus) checkTask(task *target.Task, permission *permission) error {
	if n.disk.IsLayerCommand(&task.CDB) {
		if err := n.disk.DecodeLayerRequest(&n.request, &task.CDB, task.Data); err != nil {
			return err
		}
		return n.checkLayerCommand(permission)
	}
	requiredAccess, err := disk.GetRequiredAccess(&task.CDB)
	if err != nil {
		return err
	}
	if permission.access < requiredAccess {
		return scsi.ErrReservationConflict
	}
	if err := n.disk.DecodeRequest(&n.request, &task.CDB, task.Data); err != nil {
		return err
	}
	if permission.isStock {
		return n.restrictStockRequest(permission)
	}
	return nil
}

// restrictStockRequest applies safety rule 14 to n.request. A read of a probe zone fails as it
// does before the host has a key. Zeros would be a wrong answer under a layout of release 0.2.0.
func (n *nexus) restrictStockRequest(permission *permission) error {
	request := &n.request
	request.IsFUA = request.IsFUA || request.IsChange()
	for _, extent := range request.Ranges {
		isProbe := request.Operation == disk.OperationRead && !extent.IsEmpty() && !base.GetUnprobedRange(n.disk.Size).Covers(extent)
		if isProbe || request.IsChange() && !permission.writableRanges.covers(extent) {
			return scsi.ErrReservationConflict
		}
	}
	return nil
}

func (n *nexus) completeWith(task *target.Task, answer func(*scsi.CDB) ([]byte, error)) error {
	data, err := answer(&task.CDB)
	if err == nil {
		n.session.Complete(task, target.Result{Data: data})
	}
	return err
}

func (n *nexus) addAttentionLocked(sense scsi.Sense) {
	if !slices.Contains(n.attentions, sense) {
		n.attentions = append(n.attentions, sense)
		n.hasAttention.Store(true)
	}
}

// takeAttention removes the oldest unit attention. Without one it returns NO SENSE.
func (n *nexus) takeAttention() (sense scsi.Sense) {
	n.unit.mutex.Lock()
	defer n.unit.mutex.Unlock()
	if len(n.attentions) > 0 {
		sense, n.attentions = n.attentions[0], n.attentions[1:]
	}
	n.hasAttention.Store(len(n.attentions) > 0)
	return sense
}

// ResetLogicalUnit ends the commands of every nexus (RFC 7143 §4.2.3.2). It has
// no effect in a cluster, where no host may disturb another.
func (n *nexus) ResetLogicalUnit() {
	if !n.unit.settings.Standalone {
		return
	}
	for _, other := range n.unit.listNexuses() {
		n.unit.mutex.Lock()
		other.addAttentionLocked(scsi.SenseLogicalUnitReset)
		n.unit.mutex.Unlock()
		other.abortHeldTasks(func(*heldTask) bool { return true })
	}
}

func (n *nexus) GetFlushReceipt() base.FlushReceipt {
	return n.receiptSigner.SignCounter(base.FlushCounter(n.unit.acknowledgedCounter.Load()))
}

func (n *nexus) Close() {
	n.discardHeldTasks(func(*target.Task) bool { return true })
	n.reads.Wait()
	n.layerCommands.Wait()
	n.unit.mutex.Lock()
	defer n.unit.mutex.Unlock()
	delete(n.unit.nexuses, n.id)
	close(n.closed)
}
