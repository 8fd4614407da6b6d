package unit

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/wait"
)

// markerCheckInterval is how soon a slot notices that its disk has been mounted, or marked by another slot.
const markerCheckInterval = 100 * time.Millisecond

// freeSlot is the process while it has no unit or no disk. It serves only the control API.
type freeSlot struct {
	slotDisk
	lacksMarker bool
	// state is zero if the directory has no state file.
	state durableState

	mutex     sync.Mutex // Serializes the changes.
	isStopped bool
	stop      context.CancelFunc
}

// serve returns once the slot's disk has changed, or ctx has ended.
func (f *freeSlot) serve(ctx context.Context) error {
	listener, err := f.node.Listen("control_address", f.settings.ControlAddress)
	if err != nil {
		return err
	}
	ctx, f.stop = context.WithCancel(ctx)
	defer func() { _ = f.applyChange(func() error { return nil }) }() // It waits for a request that is still running.
	if err := f.checkReadiness(); err != nil {
		f.node.Logger.Warn("slot has no disk", "error", err)
		go f.stopAtMarker(ctx)
	} else {
		f.node.Logger.Info("slot is free", "address", listener.Addr())
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+control.StatusPath, func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, f.getStatus()) })
	mux.Handle("POST "+control.AssignPath, newChangeHandler(f, f.assign))
	mux.Handle("POST "+control.MarkDiskPath, newChangeHandler(f, func(*struct{}) error { return f.applyChange(f.createMarker) }))
	return f.node.RunHTTPServer(ctx, tls.NewListener(listener, f.node.Credentials.NewServerConfig(pki.RoleServer)), mux)
}

func (f *freeSlot) stopAtMarker(ctx context.Context) {
	for wait.Sleep(ctx, markerCheckInterval) {
		if isMissing, _ := f.checkMarker(); !isMissing { // The next check reports an error.
			f.stop()
		}
	}
}

func (f *freeSlot) checkReadiness() error {
	if f.lacksMarker {
		return fmt.Errorf("disk_directory %s has no file %s; mount the disk, or for a new disk run 'fencefs disk restore'", f.settings.DiskDirectory, markerFileName)
	}
	return nil
}

func (f *freeSlot) getStatus() control.Status {
	return control.Status{
		SupportedVersion: base.NewestClusterVersion,
		DiskID:           f.state.DiskID,
		Mirror:           control.MirrorStatus{State: control.MirrorUnassigned},
		LacksMarker:      f.lacksMarker,
		AvailableBytes:   store.MeasureAvailableBytes(store.Options{Directory: f.settings.DataDirectory, SimulatedDisk: f.simulatedDisk}),
	}
}

// assign implements control.Client.Assign.
func (f *freeSlot) assign(request *control.AssignRequest) error {
	if err := errors.Join(f.checkReadiness(), checkAssignment(request), checkSlotStamp(f.state.Slot.Stamp, request.Stamp)); err != nil {
		return err
	}
	return f.applyChange(func() error {
		if isMissing, err := f.checkMarker(); err != nil || isMissing {
			return cmp.Or(err, fmt.Errorf("disk_directory %s is no longer mounted", f.settings.DiskDirectory))
		}
		slot := slotState{Name: f.settings.Name, Stamp: request.Stamp, TargetName: request.TargetName, SizeBytes: request.SizeBytes}
		_, err := f.saveEmptyState(cmp.Or(f.state.DiskID, base.NewDiskID()), slot)
		return err
	})
}

// applyChange runs the first change, and ends serve. The disk is read again before any later one.
func (f *freeSlot) applyChange(change func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isStopped {
		return fmt.Errorf("%w: the slot has changed", control.ErrOutOfOrder)
	}
	f.isStopped = true
	defer f.stop()
	err := change()
	if err != nil {
		f.node.Logger.Error("cannot change the slot", "error", err)
		time.Sleep(assignmentRetryInterval)
	}
	return err
}
