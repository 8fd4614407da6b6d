package unit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/bootid"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	witnessFileName = "flush-counter.v2"
	// A file of version 1 is one copy of the counter, and the boot id.
	witnessFileNameVersion1 = "flush-counter.v1"
)

// runtimeWitness is the content of the file in the runtime directory.
type runtimeWitness struct {
	acknowledgedCounter control.WitnessCounter
	// bootID is that of the process that wrote the counter. If the runtime directory is
	// on a disk, a counter from an earlier boot may be as old as the data.
	bootID bootid.ID
	// designator is that of the data that issued the counter, which says nothing about any other.
	designator control.Designator
}

// checkRuntimeWitness compares the disk with the counter that the previous process left in memory.
// The counter stays non-zero only if it proves that the disk is current.
func (u *unit) checkRuntimeWitness(isNew bool) (err error) {
	if u.settings.Standalone {
		u.witness = new(runtimeWitness)
		u.acknowledgedCounter = &u.witness.acknowledgedCounter
		return nil
	}
	u.witness, err = mapWitness(filepath.Join(u.settings.RuntimeDirectory, witnessFileName))
	if err == nil {
		err = u.convertWitnessVersion1()
	}
	bootID, bootError := bootid.Read()
	if err != nil || bootError != nil {
		return errors.Join(err, bootError)
	}
	u.acknowledgedCounter = &u.witness.acknowledgedCounter
	low, high := u.acknowledgedCounter.LoadBounds()
	if isNew || u.witness.designator != u.state.Shared.Designator {
		low, high = 0, 0 // The designator exposes an empty or another disk to the leader.
	}
	u.reviewRollbackLocked()
	isLowMissing, isHighMissing := u.findRollbackLocked("", low) != "", u.findRollbackLocked("", high) != ""
	if isLowMissing && isHighMissing { // One copy alone may be corrupt.
		u.recordRollbackLocked("the previous process", low)
	}
	if u.state.RollbackEvidence != "" {
		u.node.Logger.Error("unit is quarantined", "reason", u.state.RollbackEvidence)
		err = u.saveState()
		if err != nil {
			return err
		}
	}
	if u.state.RollbackEvidence != "" || u.witness.bootID != bootID || isLowMissing || isHighMissing {
		low = 0
	}
	u.acknowledgedCounter.Store(uint64(low))
	u.witness.bootID, u.witness.designator = bootID, u.state.Shared.Designator
	return nil
}

// convertWitnessVersion1 takes over the file of a process of release 0.2.0, if there is one.
func (u *unit) convertWitnessVersion1() error {
	path := filepath.Join(u.settings.RuntimeDirectory, witnessFileNameVersion1)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var old struct {
		Counter uint64
		BootID  bootid.ID
	}
	_, _ = binary.Decode(data, binary.NativeEndian, &old) // A short file leaves old zero, which proves nothing.
	u.witness.acknowledgedCounter.Store(old.Counter)
	u.witness.bootID, u.witness.designator = old.BootID, u.state.Shared.Designator
	return os.Remove(path)
}

// mapWitness maps the file at path until the process exits.
func mapWitness(path string) (witness *runtimeWitness, err error) {
	const size = int(unsafe.Sizeof(*witness))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); err != nil {
		return nil, fmt.Errorf("allocate %s: %w", path, err)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return (*runtimeWitness)(unsafe.Pointer(&memory[0])), nil
}
