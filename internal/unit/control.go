package unit

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/pathmtu"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
)

func (u *unit) newControlHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+control.StatusPath, func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, u.getStatus()) })
	mux.Handle("POST "+control.ReconcilePath, newChangeHandler(u, u.reconcile))
	mux.HandleFunc("GET "+control.KeysPath, func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, u.listAdmittedKeys()) })
	mux.Handle("POST "+control.AdmitPath, newChangeHandler(u, u.admit))
	mux.Handle("POST "+control.WithdrawPath, newChangeHandler(u, u.withdraw))
	mux.Handle("POST "+control.SwitchPath, newChangeHandler(u, u.switchHistory))
	mux.HandleFunc("POST "+control.ReadPath, newQueryHandler(u.readBlocks))
	mux.HandleFunc("POST "+control.LayersPath, newQueryHandler(u.readLayers))
	mux.HandleFunc("POST "+control.SeekPath, newQueryHandler(u.seekData))
	mux.Handle("POST "+control.SwapPath, newChangeHandler(u, u.swapMark))
	mux.Handle("POST "+control.LocalSwapPath, newChangeHandler(u, u.swapLocalMark))
	mux.Handle("POST "+control.OmissionPath, newChangeHandler(u, u.recordOmission))
	mux.Handle("POST "+control.PoolLimitPath, newChangeHandler(u, u.setPoolLimit))
	mux.Handle("POST "+control.SyncPath, newChangeHandler(u, u.syncDisk))
	mux.Handle("POST "+control.VerifyPath, newChangeHandler(u, u.requestVerification))
	mux.Handle("POST "+control.ConvertPath, newChangeHandler(u, u.convertStore))
	mux.Handle("POST "+control.AssignPath, newChangeHandler(u, u.assignSlot))
	mux.Handle("POST "+control.ErasePath, newChangeHandler(u, u.eraseSlot))
	return mux
}

// newChangeHandler returns a handler that passes a JSON body to apply, and answers with the status of process.
func newChangeHandler[Request any](process interface{ getStatus() control.Status }, apply func(*Request) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, control.MaxMessageSize)).Decode(&request); err != nil {
			http.Error(writer, "malformed request: "+err.Error(), http.StatusBadRequest)
		} else if err := apply(&request); err != nil {
			http.Error(writer, err.Error(), control.GetHTTPStatus(err))
		} else {
			writeJSON(writer, process.getStatus())
		}
	}
}

func writeJSON(writer http.ResponseWriter, value any) {
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(encodeJSON(value)) // The client sees a broken connection by itself.
}

// minAvailableBytes is the free space below which a file system counts as full.
const minAvailableBytes = 16 << 20

func (u *unit) getDiskWarning(space store.Statistics) string {
	switch {
	case space.AvailableBytes < minAvailableBytes:
		return "its file system is full, so writes to unallocated blocks fail"
	case u.watchdog.IsSlow() && !u.watchdog.IsHung():
		return "its disk is slow: accesses take over a second"
	default:
		return ""
	}
}

func (u *unit) getStatus() control.Status {
	space := u.store.Statistics()
	if u.faults.isDiskFull.Load() {
		space.AvailableBytes = 0
	}
	if space.AvailableBytes >= minAvailableBytes {
		u.hasRefusedWrite.Store(false)
	}
	status := control.Status{
		ProcessID:        u.processID,
		SupportedVersion: base.NewestClusterVersion,
		TargetName:       u.settings.TargetName,
		SizeBytes:        u.getSize(),
		AllocatedBytes:   space.UsedBytes,
		AvailableBytes:   space.AvailableBytes,
		ReleasableBytes:  space.ReleasableBytes,
		PoolBytes:        u.getLayerStatistics().Pool.UsedBytes,
		PoolLimit:        u.poolLimit.Load(),
		DiskWarning:      u.getDiskWarning(space),
		IsDiskFull:       space.AvailableBytes < minAvailableBytes,
		IsRefusingWrites: space.AvailableBytes < minAvailableBytes && u.hasRefusedWrite.Load(),
		PathWarnings:     pathmtu.ListWarnings(),
		Mirror:           u.volume.GetStatus(),
		IsStopping:       u.isStopping.Load(),
		IsDiskHung:       u.watchdog.IsHung(),
		Counters:         u.statistics.getCounters(),
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	status.Designator, status.History, status.DiskID = u.state.Shared.Designator, u.state.History, u.state.DiskID
	status.ReconciledTerm, status.Mark, status.Omissions = u.reconciledTerm, u.state.Shared.Mark, u.state.Shared.Omissions
	status.RestorePoints, status.AssignedDesignator = u.state.Shared.RestorePoints, u.state.AssignedDesignator
	status.NewestTerm, status.HighestKey = u.state.Shared.Keys.Term, u.state.Shared.Keys.GetHighestKey()
	status.QuarantineReason, status.SkippedCounters = u.getQuarantineReasonLocked(), u.state.Shared.SkippedCounters
	status.Engine, status.Conversion = string(u.conversion.engine), u.conversion.getStatus()
	status.IsIntactOldCopy = u.isIntactOldCopyLocked()
	if status.Mirror.State == control.MirrorUnassigned {
		status.Mirror.Epoch, status.Mirror.WasSecondary = u.state.Epoch, u.state.IsSecondary
	}
	status.Mirror.IsResynchronizing, status.Mirror.PeerName = u.state.IsResynchronizing, u.state.PeerName
	status.Mirror.PeerAddress, status.Mirror.UncopiedBlockEpoch = u.state.PeerAddress, u.state.Shared.UncopiedBlockEpoch
	status.Mirror.IsProvenCurrent = u.acknowledgedCounter.Load() != 0
	if status.IsServing = u.isServing; u.isServing {
		status.FlushCounter = base.FlushCounter(u.acknowledgedCounter.Load())
	}
	return status
}

// syncDisk implements control.Client.SyncDisk.
func (u *unit) syncDisk(*struct{}) error {
	if err := u.saveState(); err != nil {
		return err
	}
	u.fileMutex.Lock()
	defer u.fileMutex.Unlock()
	if u.isFileClosed {
		return os.ErrClosed
	}
	if _, err := store.Sync(u.store); err != nil {
		return err
	}
	if u.isStopping.Load() { // The leader's last status may predate the SIGTERM, and a pair that stops together must stay in sync.
		return errors.New("unit is stopping, so it cannot become the only in-sync replica")
	}
	return nil
}

// applyInOrder runs change under the mutex, unless stamp is a foreign leader's, or a request with a later one has arrived.
func (u *unit) applyInOrder(stamp control.Stamp, change func() error) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	err := u.observeLeaderLocked(stamp)
	if err != nil {
		return err
	}
	if stamp.Term == u.lastStamp.Term && stamp.Sequence < u.lastStamp.Sequence {
		return fmt.Errorf("%w: sequence %d is below sequence %d", control.ErrOutOfOrder, stamp.Sequence, u.lastStamp.Sequence)
	}
	u.lastStamp = stamp
	return change()
}

// observeLeaderLocked refuses a foreign leader, and the leader of an older term.
func (u *unit) observeLeaderLocked(stamp control.Stamp) error {
	err := u.checkHistoryLocked(stamp.History)
	if err != nil {
		return err
	}
	return u.state.Shared.Keys.ObserveTerm(stamp.Term)
}

func (u *unit) reconcile(request *control.ReconcileRequest) error {
	if request.ProcessID != u.processID {
		return fmt.Errorf("%w: the unit has restarted", control.ErrOutOfOrder)
	}
	if err := u.applyConfiguration(request); err != nil {
		return err
	}
	if err := u.commitState(); err != nil {
		return err
	}
	return u.applyInOrder(request.Stamp, func() error {
		if !u.isServing && !request.Mirror.IsSecondary {
			return control.ErrNotReconciled // A witness or a disk failure intervened.
		}
		u.reconciledTerm = request.Stamp.Term
		u.acceptsLayers.Store(u.state.Shared.LayeredSize != 0)
		return nil
	})
}

func (u *unit) applyConfiguration(request *control.ReconcileRequest) error {
	u.roleMutex.Lock()
	defer u.roleMutex.Unlock()
	if err := u.applyInOrder(request.Stamp, func() error { return nil }); err != nil {
		return err
	}
	permitsLayers := request.PermitsRecords // Both come with cluster version 7.
	u.updateMirroredSize(permitsLayers)
	if request.PermitsRecords {
		u.volume.PermitRecords()
	}
	u.volume.SetPeerExcluded(request.ExcludesPeer)
	if err := u.assumeRole(request); err != nil {
		return err
	}
	if request.Mirror.IsSecondary {
		return u.saveChangedState() // Its keys come from the primary, whose stream waits for every save.
	}
	err := u.applyInOrder(request.Stamp, func() error {
		u.replaceAdmissionsLocked(request)
		u.receiptKey = request.ReceiptKey
		u.poolLimit.Store(request.PoolLimit)
		u.beginServiceLocked(permitsLayers)
		return nil
	})
	if err != nil {
		u.resign()
	}
	return err
}

func (u *unit) replaceAdmissionsLocked(request *control.ReconcileRequest) {
	admissions, previousInitiators := request.Admissions, u.initiators
	u.admitsOnDemand = request.AdmitsOnDemand
	u.initiators, u.writableRanges = make(map[string]control.Initiator), make(map[base.Key]rangeSet)
	u.addAdmissionsLocked(admissions)
	u.refreshPermissionsLocked(func(n *nexus) bool { return n.permission.Load().isStock })
	effects := u.publishChangeLocked(nil, func() reservation.Effects {
		return u.state.Shared.Keys.Reconcile(admissions.Grants, request.OtherKeys, request.HighestKey)
	})
	u.uncommitted.preempted = append(u.uncommitted.preempted, effects.Removed...)
	for id, n := range u.nexuses {
		if u.initiators[id.InitiatorName] != previousInitiators[id.InitiatorName] {
			n.session.Close()
		}
	}
}

func (u *unit) addAdmissionsLocked(admissions control.Admissions) {
	for _, initiator := range admissions.Initiators {
		u.initiators[initiator.Name] = initiator
	}
	u.state.Shared.Keys.Admit(admissions.Grants)
	u.updateWritableRangesLocked(admissions.WritableRanges, rangeSet.union)
}

func (u *unit) updateWritableRangesLocked(updates []control.KeyRanges, combine func(rangeSet, []base.DeviceRange) rangeSet) {
	for _, update := range updates {
		u.writableRanges[update.Key] = combine(u.writableRanges[update.Key], update.Ranges)
	}
	u.refreshPermissionsLocked(func(n *nexus) bool {
		return slices.ContainsFunc(updates, func(update control.KeyRanges) bool { return update.Key == n.permission.Load().key })
	})
}

func (u *unit) listAdmittedKeys() []base.Key {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Sorted(maps.Keys(u.state.Shared.Keys.Live))
}

// admit needs no commit: a unit that restarts or is promoted is reconciled before it serves.
func (u *unit) admit(request *control.AdmitRequest) error {
	u.settleSessions(request.Admissions.WritableRanges)
	return u.applyWhileServing(request.Stamp, func() { u.addAdmissionsLocked(request.Admissions) })
}

func (u *unit) withdraw(request *control.WithdrawRequest) error {
	err := u.applyWhileServing(request.Stamp, func() {
		u.updateWritableRangesLocked(request.Ranges, rangeSet.subtract)
		u.version++
	})
	if err != nil {
		return err
	}
	return u.commitState()
}

func (u *unit) applyWhileServing(stamp control.Stamp, change func()) error {
	return u.applyInOrder(stamp, func() error {
		if !u.isServing {
			return control.ErrNotReconciled
		}
		change()
		return nil
	})
}
