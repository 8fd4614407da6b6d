package unit

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/bootid"
)

const witnessFileName = "flush-counter.v1"

// runtimeWitness is the content of the file in the runtime directory.
type runtimeWitness struct {
	acknowledgedCounter atomic.Uint64
	// bootID is that of the process that wrote the counter. If the runtime directory is
	// on a disk, a counter from an earlier boot may be as old as the data.
	bootID bootid.ID
}

// checkRuntimeWitness compares the disk with the counter that the previous process left in memory.
// The counter stays non-zero only if it proves that the disk is current.
func (u *unit) checkRuntimeWitness(isNew bool) error {
	if u.settings.Standalone {
		u.acknowledgedCounter = new(atomic.Uint64)
		return nil
	}
	witness, mapErr := mapWitness(filepath.Join(u.settings.RuntimeDirectory, witnessFileName))
	bootID, err := bootid.Read()
	if err := errors.Join(mapErr, err); err != nil {
		return err
	}
	if u.acknowledgedCounter = &witness.acknowledgedCounter; isNew {
		u.acknowledgedCounter.Store(0) // The designator exposes an empty disk.
	}
	evidence := u.findRollbackLocked("the previous process", base.FlushCounter(u.acknowledgedCounter.Load()))
	if u.state.RollbackEvidence = cmp.Or(u.state.RollbackEvidence, evidence); u.state.RollbackEvidence != "" {
		u.node.Logger.Error("unit is quarantined", "reason", u.state.RollbackEvidence)
		if err := u.saveState(); err != nil {
			return err
		}
	}
	if u.state.RollbackEvidence != "" || witness.bootID != bootID {
		u.acknowledgedCounter.Store(0)
	}
	witness.bootID = bootID
	return nil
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
