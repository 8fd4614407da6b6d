package unit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
	"github.com/fencefs/fencefs/internal/wait"
)

// Every process of a cluster is a replica slot: the leader may erase it, and assign it to another unit. Both take
// effect between two instances of unit. The intent is durable in the state file first, so a restart completes them.

// markerFileName is the file in disk_directory that shows the disk to be mounted.
const markerFileName = ".fencefs-disk"

// assignmentRetryInterval follows a failed Assign, which the leader repeats at once.
const assignmentRetryInterval = time.Second

// errSlotChanged is the cause of the stop after an Assign or an Erase.
var errSlotChanged = errors.New("the slot has a new assignment")

// slotState is the leader's latest Assign or Erase. It overrides the unit of the configuration.
type slotState struct {
	// Name is that of the node, which exposes a disk that is mounted for another one.
	Name  string        `json:"name"`
	Stamp control.Stamp `json:"stamp"`
	// TargetName is empty for a free slot.
	TargetName string `json:"target_name,omitempty"`
	SizeBytes  uint64 `json:"size_bytes,omitempty"`
	// IsPending is set until the earlier data has been deleted.
	IsPending bool `json:"is_pending,omitempty"`
}

// checkSlotStamp refuses a foreign leader, and a request that precedes latest. Terms of different histories are not comparable.
func checkSlotStamp(latest, stamp control.Stamp) error {
	switch isSameHistory := stamp.History.Includes(latest.History.ID); {
	case latest.Term == 0 || !isSameHistory && stamp.History.Succeeds(latest.History.ID):
		return nil
	case !isSameHistory:
		return fmt.Errorf("%w: its history is %v, not %v", control.ErrOtherHistory, latest.History.ID, stamp.History.ID)
	case stamp.Term < latest.Term:
		return fmt.Errorf("%w: term %d is below term %d", control.ErrStaleTerm, stamp.Term, latest.Term)
	case stamp.Term == latest.Term && stamp.Sequence < latest.Sequence:
		return fmt.Errorf("%w: sequence %d is below sequence %d", control.ErrOutOfOrder, stamp.Sequence, latest.Sequence)
	default:
		return nil
	}
}

func checkAssignment(request *control.AssignRequest) error {
	if request.TargetName == "" || request.SizeBytes == 0 || request.SizeBytes%base.BlockSize != 0 || request.SizeBytes > store.MaxSize {
		return fmt.Errorf("target name %q is empty, or size %d is not a multiple of %d up to %d", request.TargetName, request.SizeBytes, base.BlockSize, store.MaxSize)
	}
	return nil
}

// assignSlot implements control.Client.Assign for a replica that already has a target.
func (u *unit) assignSlot(request *control.AssignRequest) error {
	if err := checkAssignment(request); err != nil || request.TargetName == u.settings.TargetName && request.SizeBytes == u.getSize() {
		return err
	}
	return u.changeSlot(slotState{Stamp: request.Stamp, TargetName: request.TargetName, SizeBytes: request.SizeBytes}, func() error {
		if u.state.Shared.Keys.Term != 0 {
			return fmt.Errorf("%w: the slot holds data of %s", control.ErrOutOfOrder, u.settings.TargetName)
		}
		return nil
	})
}

// eraseSlot implements control.Client.Erase.
func (u *unit) eraseSlot(request *control.EraseRequest) error {
	return u.changeSlot(slotState{Stamp: request.Stamp}, func() error {
		actual := control.EraseRequest{ProcessID: u.processID, DiskID: u.state.DiskID, Designator: u.state.Shared.Designator, Epoch: u.state.Epoch}
		if request.ProcessID != actual.ProcessID || request.DiskID != actual.DiskID || request.Designator != actual.Designator || request.Epoch != actual.Epoch {
			return fmt.Errorf("%w: the slot has restarted, or holds copy %v of epoch %d on disk %v", control.ErrOutOfOrder, actual.Designator, actual.Epoch, actual.DiskID)
		}
		return nil
	})
}

// changeSlot stops the unit for next, if that is the current leader's and check, which runs under the mutex, passes.
func (u *unit) changeSlot(next slotState, check func() error) error {
	u.roleMutex.Lock()
	defer u.roleMutex.Unlock()
	if u.isShutDown {
		return errors.New("unit is shutting down")
	}
	next.Name, next.IsPending = u.settings.Name, true
	u.mutex.Lock()
	latest := control.Stamp{History: u.state.History, Term: u.state.Shared.Keys.Term}
	if u.lastStamp.Term == latest.Term {
		latest.Sequence = u.lastStamp.Sequence
	}
	err := errors.Join(checkSlotStamp(latest, next.Stamp), checkSlotStamp(u.state.Slot.Stamp, next.Stamp), check())
	if err == nil {
		u.state.Slot = next
	}
	u.mutex.Unlock()
	if err != nil {
		return err
	}
	u.node.Logger.Warn("erasing the slot", "target_name", u.settings.TargetName, "next_target_name", next.TargetName)
	u.isShutDown = true
	u.resign()
	if err = u.saveState(); err == nil {
		u.stop(errSlotChanged)
	}
	return err
}

// slotDisk is the storage of the process while no unit has it open.
type slotDisk struct {
	settings      config.Unit
	node          *daemon.Node
	simulatedDisk *ring.SimulatedDisk
}

// waitForAssignment returns the settings of the unit that the slot holds, and serves as a free slot until it has one or ctx ends.
func (d slotDisk) waitForAssignment(ctx context.Context, setFree func(*freeSlot)) (settings config.Unit, err error) {
	for ctx.Err() == nil {
		settings = d.settings
		free := &freeSlot{slotDisk: d}
		if free.lacksMarker, err = d.checkMarker(); err == nil && !free.lacksMarker {
			free.state, err = d.completeChange()
		}
		if slot := free.state.Slot; slot.Name != "" {
			settings.TargetName, settings.Size = slot.TargetName, config.Size(slot.SizeBytes)
		}
		if err != nil || settings.TargetName != "" && !free.lacksMarker {
			return settings, err
		}
		setFree(free)
		err = free.serve(ctx)
		if setFree(nil); err != nil {
			return settings, err
		}
	}
	return settings, nil
}

// abandonAssignment frees a slot that cannot create its store, as on a full disk, and reports whether it did. The leader assigns it again, or another one.
func (d slotDisk) abandonAssignment(ctx context.Context, cause error) (isFree bool) {
	state, _, err := readState(d.settings.DataDirectory)
	if err != nil || state.Slot.Name == "" || state.Shared.Keys.Term != 0 {
		return false
	}
	d.node.Logger.Error("cannot create the store, so the slot becomes free", "error", cause)
	wait.Sleep(ctx, assignmentRetryInterval)
	_, err = d.saveEmptyState(state.DiskID, slotState{Name: state.Slot.Name, Stamp: state.Slot.Stamp, IsPending: true})
	return err == nil
}

// checkMarker reports whether the disk lacks its marker. A state file is written only on a disk that is mounted, so it restores the marker.
func (d slotDisk) checkMarker() (isMissing bool, err error) {
	if d.settings.DiskDirectory == "" {
		return false, nil
	}
	if _, err = os.Stat(filepath.Join(d.settings.DiskDirectory, markerFileName)); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if _, err = os.Stat(filepath.Join(d.settings.DataDirectory, stateFileName)); errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	return false, d.createMarker()
}

// createMarker creates an empty file, which the other slots of the disk may be creating too.
func (d slotDisk) createMarker() error {
	return errors.Join(os.WriteFile(filepath.Join(d.settings.DiskDirectory, markerFileName), nil, 0o600), atomicfile.SyncDirectory(d.settings.DiskDirectory))
}

// completeChange returns the content of the state file, after it has carried out a pending Assign or Erase.
func (d slotDisk) completeChange() (state durableState, err error) {
	directory := d.settings.DataDirectory
	if err = atomicfile.CreateDirectory(directory); err != nil { // The disk may have been mounted since the start.
		return state, err
	}
	state, isNew, err := readState(directory)
	switch storeEntries, _ := os.ReadDir(filepath.Join(directory, storeDirectoryName)); {
	case isNew && len(storeEntries) > 0 && d.settings.TargetName == "": // An assignment would overwrite or erase it.
		return state, fmt.Errorf("data_directory %s has a store but no %s file, so its unit is unknown; restore that file, or empty the directory to reuse it", directory, stateFileName)
	case err != nil || isNew:
		return durableState{}, err
	case state.Slot.Name != "" && state.Slot.Name != d.settings.Name:
		return state, fmt.Errorf("data_directory %s belongs to slot %s, not to %s; mount the disk of this slot, or empty the directory to reuse it", directory, state.Slot.Name, d.settings.Name)
	case state.Slot.Name == "" && d.settings.TargetName == "":
		return state, fmt.Errorf("data_directory %s holds the data of %s, but the configuration names no unit; restore its unit, target_name and size, or empty the directory to reuse it", directory, state.TargetName)
	case !state.Slot.IsPending:
		return state, nil
	}
	err = errors.Join(store.Remove(store.Options{Directory: filepath.Join(directory, storeDirectoryName), SimulatedDisk: d.simulatedDisk}),
		os.RemoveAll(filepath.Join(directory, unprovenBlockFileName)), atomicfile.SyncDirectory(directory))
	if err != nil {
		return state, fmt.Errorf("erase %s: %w", directory, err)
	}
	state.Slot.IsPending = false
	return d.saveEmptyState(state.DiskID, state.Slot)
}

func (d slotDisk) saveEmptyState(diskID base.DiskID, slot slotState) (durableState, error) {
	state := durableState{TargetName: slot.TargetName, DiskID: diskID, Shared: sharedState{Designator: newDesignator()}, Slot: slot}
	d.node.Machine.WaitForDisk()
	return state, writeStateFile(d.settings.DataDirectory, encodeJSON(state))
}
