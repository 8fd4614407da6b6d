package unit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/fairness"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/target"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/layer"
	"github.com/fencefs/fencefs/internal/unit/mirror"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// unit is one process of a logical unit. Locks are taken in the order
// roleMutex, commitMutex, nexus.mutex, fileMutex, mutex.
type unit struct {
	// Constant.
	processID uint64
	settings  config.Unit
	node      *daemon.Node
	store     store.Store
	volume    *mirror.Volume
	faults    *faultState
	stop      context.CancelCauseFunc
	// admittedBatches is the semaphore of runAdmitted.
	admittedBatches chan struct{}

	// acknowledgedCounter is the highest flush counter reported to anyone.
	acknowledgedCounter *control.WitnessCounter
	witness             *runtimeWitness // It contains acknowledgedCounter. mutex guards its other fields.
	statistics          sharedStatistics
	watchdog            store.Watchdog
	hasRefusedWrite     atomic.Bool      // For lack of space, since a status last found some.
	flows               fairness.Tracker // Of the sessions.
	isStopping          atomic.Bool      // See waitForSwitchover.
	acceptsLayers       atomic.Bool      // Once sharedState.LayeredSize is committed.

	poolLimit atomic.Pointer[uint64] // That of control.Status.
	errorLog  rate.Sometimes         // Limits the log records of errors that repeat.

	fileMutex    sync.Mutex // Serializes writes of the state file.
	isFileClosed bool
	savedState   []byte // The encoded state that the file holds, if known.

	roleMutex  sync.Mutex
	isShutDown bool

	commitMutex      sync.Mutex
	committedVersion uint64

	mutex sync.Mutex // Never held across I/O.
	state durableState
	// version counts the changes that commitState has to carry out.
	version        uint64
	uncommitted    uncommittedWork
	nexuses        map[reservation.Nexus]*nexus
	isServing      bool
	admitsOnDemand bool         // From cluster version 8, when the secondary keeps dormant keys too.
	layers         layer.Volume // From beginServiceLocked to closeLayers.
	assignment     control.MirrorAssignment
	identityError  string // Why the latest Reconcile found another unit's data.
	logCorruption  string // The result of store.GetLogCorruption.
	lastStamp      control.Stamp
	reconciledTerm base.Term
	receiptKey     control.ReceiptKey
	initiators     map[string]control.Initiator
	writableRanges map[base.Key]rangeSet
	conversion     conversionState
}

func openUnit(settings config.Unit, node *daemon.Node, simulatedDisk *ring.SimulatedDisk, stop context.CancelCauseFunc) (*unit, error) {
	state, isNew, err := loadState(settings)
	if err != nil {
		return nil, err
	}
	state.ScrubTime = cmp.Or(state.ScrubTime, time.Now())
	u := &unit{
		processID: rand.Uint64(),
		settings:  settings,
		node:      node,
		stop:      stop,
		faults:    new(faultState),
		errorLog:  rate.Sometimes{Interval: time.Minute},
		state:     state,
		nexuses:   make(map[reservation.Nexus]*nexus),

		admittedBatches: make(chan struct{}, maxAdmittedBatchCount),
	}
	err = u.openStore(store.Options{
		Directory:  filepath.Join(settings.DataDirectory, storeDirectoryName),
		Size:       uint64(settings.Size),
		ExtraSize:  layer.GetStoreSize(uint64(settings.Size)) - uint64(settings.Size),
		Engine:     store.Engine(settings.StoreEngine),
		SpaceLimit: uint64(settings.StoreSpaceLimit),
		SpareRatio: settings.StoreSpareRatio,
		Logger:     node.Logger,
		Watchdog:   &u.watchdog,
		// A restore derives the position of the reuse log from the size, if the backup lacks the unit.
		IsSizeFixed: state.Shared.Keys.Term != 0,
		// Only a mirror can replace the lost changes.
		AllowsCorruptLog: state.Epoch > 0,
		SimulatedDisk:    simulatedDisk,
	})
	if err != nil {
		return nil, err
	}
	if err := u.initialize(isNew); err != nil {
		return nil, errors.Join(err, u.store.Close())
	}
	return u, nil
}

func (u *unit) initialize(isNew bool) error {
	if err := u.store.GetLogCorruption(); err != nil {
		u.node.Logger.Error("unit is quarantined until its mirror resynchronizes it", "error", err)
		u.logCorruption = err.Error()
	}
	if u.settings.FaultInjection {
		if err := u.enableFaults(isNew); err != nil {
			return err
		}
		defer u.mountFaultControls()
	}
	if err := u.checkRuntimeWitness(isNew); err != nil {
		return err
	}
	u.volume = mirror.NewVolume(mirror.Options{
		Store:                u.store,
		Owner:                u,
		TargetName:           u.settings.TargetName,
		Credentials:          u.node.Credentials,
		Dial:                 u.node.Machine.Network.DialContext,
		Gate:                 u.faults.mirrorGate,
		IgnoresSilence:       u.node.Machine.IgnoresMirrorSilence,
		Logger:               u.node.Logger,
		Watchdog:             &u.watchdog,
		AllowsCleartext:      u.settings.MirrorCleartext,
		ResyncBytesPerSecond: uint64(u.settings.ResyncRate),
		AcknowledgedCounter:  u.acknowledgedCounter,
		OpenCounter:          u.store.FlushCounter(),
		Divergence:           u.state.Divergence,
		WasCompleteAtOpen:    !u.state.IsResynchronizing,
		UnprovenBlockPath:    filepath.Join(u.settings.DataDirectory, unprovenBlockFileName),
	})
	u.updateMirroredSize(false)
	if u.settings.Standalone {
		u.beginServiceLocked(false)
		u.volume.BecomePrimary(control.MirrorAssignment{})
	}
	return u.saveState()
}

// shutDown ends all service for good.
func (u *unit) shutDown() {
	u.roleMutex.Lock()
	defer u.roleMutex.Unlock()
	u.isShutDown = true
	u.endService(u.volume.Stop)
}

// closeStorage releases the data directory, once every session and stream has ended.
func (u *unit) closeStorage() (err error) {
	if divergence := u.volume.GetDivergence(); divergence != nil && !u.faults.isPowerCut.Load() {
		u.mutex.Lock()
		u.state.Divergence = divergence
		u.mutex.Unlock()
		err = u.saveState()
	}
	u.fileMutex.Lock()
	defer u.fileMutex.Unlock()
	u.isFileClosed = true
	return errors.Join(err, u.store.Close())
}

// failStorage drops all sessions and stops the process, because acknowledged
// writes may be lost: hosts must replay them on a new session (safety rule 10).
func (u *unit) failStorage(err error) {
	u.stopServing()
	if !u.faults.isPowerCut.Load() {
		u.stop(fmt.Errorf("data_directory %s has failed: %w", u.settings.DataDirectory, err))
	}
}

// FailStorage implements mirror.Owner.
func (u *unit) FailStorage(err error) { u.failStorage(err) }

// stopServing refuses new logins and closes all sessions.
func (u *unit) stopServing() {
	u.mutex.Lock()
	u.isServing, u.reconciledTerm, u.assignment = false, 0, control.MirrorAssignment{}
	u.mutex.Unlock()
	u.DisconnectHosts()
}

// DisconnectHosts implements mirror.Owner.
func (u *unit) DisconnectHosts() {
	for _, n := range u.listNexuses() {
		n.session.Close()
	}
}

func (u *unit) listNexuses() []*nexus {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Collect(maps.Values(u.nexuses))
}

// GetCHAPSecret implements target.Device.
func (u *unit) GetCHAPSecret(initiatorName string) (string, error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	secret := u.initiators[initiatorName].CHAPSecret
	switch {
	case u.assignment.IsSecondary || u.isServing && u.volume.GetStatus().State == control.MirrorBlocked:
		return "", target.Redirect{Portal: u.assignment.Peer.Portal}
	case !u.isServing:
		return "", iscsi.LoginServiceUnavailable
	case secret == "" && !u.settings.Standalone:
		return "", iscsi.LoginNotAuthorized
	}
	return secret, nil
}

// OpenNexus implements target.Device.
func (u *unit) OpenNexus(session *target.Session) (target.Nexus, error) {
	// A host takes a login as proof that its earlier commands have ended (safety
	// rule 6). A deposed primary cannot vouch for those queued on its successor.
	if err := mirror.WaitFor(u.volume.Confirm); err != nil {
		return nil, err
	}
	if err := u.checkInitiatorWitness(session); err != nil {
		return nil, err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !u.isServing {
		return nil, iscsi.LoginServiceUnavailable
	}
	n := newNexus(u, session, u.state.Shared.Designator)
	n.receiptSigner = u.receiptKey.NewSigner()
	n.permission.Store(u.computePermissionLocked(n.id))
	u.nexuses[n.id] = n
	return n, nil
}
