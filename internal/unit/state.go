package unit

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/admission"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/mirror"
)

const (
	stateFileName         = "state"
	storeDirectoryName    = "store"
	unprovenBlockFileName = "unproven-blocks"
	stateFormatVersion    = 1
	// stateFileSize is the space reserved for the state, enough for several thousand hosts.
	stateFileSize = 1 << 20
	// stateCopyOffset is where a state that ends before it is stored again. Releases up to 0.3.0~pre1 wrote no copy.
	stateCopyOffset = stateFileSize / 2
)

// sharedState is what both replicas of a pair hold besides the data.
type sharedState struct {
	Designator control.Designator `json:"designator"`
	Keys       admission.State    `json:"keys"`
	// Mark is a committed entry of the servers' log, which every later leader must have (safety rule 15).
	Mark base.Mark `json:"mark,omitzero"`
	// Omissions tell a restore that the reuse log lacks moves off the unit. They outlast a history, as that log does.
	Omissions []control.Omission `json:"omissions,omitempty"`
	// RestorePoints outlast a history too. Releases up to 0.3.0~pre4 did not write them.
	RestorePoints []control.RestorePoint `json:"restore_points,omitempty"`
	// SkippedCounters lists flush counters that this copy of the data never issued.
	SkippedCounters control.CounterGaps `json:"skipped_counters"`
	// LayeredSize is the size of the unit, and so the offset of its layer area. It is 0 before cluster version 7.
	LayeredSize uint64 `json:"layered_size,omitempty"`
	// UncopiedBlockEpoch is that of control.MirrorStatus.
	UncopiedBlockEpoch control.Epoch `json:"uncopied_block_epoch,omitempty"`
}

// durableState is the content of the state file.
type durableState struct {
	// TargetName names the cluster and unit whose data this is. Release 0.1.0 did not write it.
	TargetName string `json:"target_name,omitempty"`
	// History and DiskID are absent from the files of release 0.2.0.
	History base.History `json:"history,omitzero"`
	DiskID  base.DiskID  `json:"disk_id,omitempty"`
	Slot    slotState    `json:"slot,omitzero"`

	Shared      sharedState   `json:"shared"`
	Epoch       control.Epoch `json:"epoch"`
	IsSecondary bool          `json:"is_secondary,omitempty"` // In Epoch.
	// PeerName is the other replica in Epoch, if there is one. Releases up to 0.3.0~pre1 did not write it.
	PeerName string `json:"peer_name,omitempty"`
	// PeerAddress is the control address of PeerName.
	PeerAddress string `json:"peer_address,omitempty"`
	// IsResynchronizing is set from a secondary's assignment to Epoch until its primary has synchronized it.
	IsResynchronizing bool `json:"is_resynchronizing,omitempty"`
	// AssignedDesignator is that of the unit whose secondary the replica last was. It becomes its own only with all of the data.
	AssignedDesignator control.Designator `json:"assigned_designator,omitzero"`
	// RollbackEvidence is set once the data is known to be old.
	RollbackEvidence string `json:"rollback_evidence,omitempty"`
	// MissingCounter is the flush counter that RollbackEvidence rests on, while
	// the store is unchanged since. A store that contains it lifts the verdict.
	MissingCounter base.FlushCounter `json:"missing_counter,omitempty"`
	// Divergence is that of a primary at its orderly stop. It is removed once the replica serves or is in sync again.
	Divergence *mirror.Divergence `json:"divergence,omitempty"`
	// CommonCounter is that of mirror.Owner.
	CommonCounter base.FlushCounter `json:"common_counter,omitempty"`
	// HasBegunConversion means that the store may have another engine than store_engine names.
	HasBegunConversion bool `json:"has_begun_conversion,omitempty"`
	// ScrubTime is when the last scrub ended, or the first wait for one began. ScrubOffset is how far the next has come.
	ScrubTime   time.Time         `json:"scrub_time,omitzero"`
	ScrubOffset base.DeviceOffset `json:"scrub_offset,omitempty"`
}

// stateFile is JSON, followed by a NUL byte and unused space.
type stateFile struct {
	FormatVersion int             `json:"format_version"`
	Checksum      uint32          `json:"checksum"` // CRC-32 of State.
	State         json.RawMessage `json:"state"`
}

func loadState(settings config.Unit) (state durableState, isNew bool, err error) {
	directory, isStandalone := settings.DataDirectory, settings.Standalone
	state, isNew, err = readState(directory)
	state.TargetName = cmp.Or(state.TargetName, settings.TargetName)
	keys := &state.Shared.Keys
	switch {
	case err != nil:
		return state, false, err
	case isNew:
		state.Shared.Designator = newDesignator()
	case isStandalone && keys.Term != 0:
		return state, false, fmt.Errorf("%s belongs to a cluster; start the unit with --config", directory)
	case state.TargetName != settings.TargetName && keys.Term != 0:
		// A resynchronization would overwrite the other unit's data, and a witness would mark it as old.
		return state, false, fmt.Errorf("data_directory %s holds the data of %s, not of %s; mount the disk of this unit, or empty the directory to reuse it",
			directory, state.TargetName, settings.TargetName)
	case !keys.Reservations.IsPersistent || !isStandalone && keys.Term == 0:
		keys.Reservations = reservation.State{}
	}
	state.TargetName, state.DiskID = settings.TargetName, cmp.Or(state.DiskID, base.NewDiskID())
	return state, isNew || state.Slot.Name != "" && keys.Term == 0, nil
}

// readState returns the content of the state file in directory, or reports that there is none.
func readState(directory string) (state durableState, isMissing bool, err error) {
	path := filepath.Join(directory, stateFileName)
	encoded, err := readStateFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return state, true, nil
	}
	if err == nil {
		// A killed process may not have synced its exchange, and then the spare file is still the durable one.
		err = errors.Join(json.Unmarshal(encoded, &state), atomicfile.SyncDirectory(directory))
	}
	if err != nil {
		return state, false, fmt.Errorf("read %s: %w", path, err)
	}
	return state, false, nil
}

// readStateFile returns the encoded durableState of the first intact copy.
func readStateFile(path string) ([]byte, error) {
	source, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = source.Close() }() // It was only read.
	encoded, err := readStateCopy(source, 0)
	if err != nil {
		if encoded, copyErr := readStateCopy(source, stateCopyOffset); copyErr == nil {
			return encoded, nil
		}
	}
	return encoded, err
}

func readStateCopy(source *os.File, offset int64) ([]byte, error) {
	data, err := bufio.NewReader(io.NewSectionReader(source, offset, math.MaxInt64)).ReadBytes(0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	var file stateFile
	switch err := json.Unmarshal(bytes.TrimSuffix(data, []byte{0}), &file); {
	case err != nil:
		return nil, err
	case file.FormatVersion != stateFormatVersion:
		return nil, fmt.Errorf("format version %d is not supported, expected %d", file.FormatVersion, stateFormatVersion)
	case file.Checksum != crc32.ChecksumIEEE(file.State):
		return nil, errors.New("checksum mismatch")
	}
	return file.State, nil
}

func newDesignator() (designator control.Designator) {
	const naaRegisteredExtended = 0x60
	rand.Read(designator[:])
	designator[0] = naaRegisteredExtended | designator[0]&0x0f
	return designator
}

// RecordUncopiedBlock implements mirror.Owner. The secondary gets the epoch with the state that ends its resynchronization.
func (u *unit) RecordUncopiedBlock() error {
	u.mutex.Lock()
	u.state.Shared.UncopiedBlockEpoch = u.state.Epoch
	u.mutex.Unlock()
	return u.saveChangedState()
}

// GetCommonCounter implements mirror.Owner.
func (u *unit) GetCommonCounter() base.FlushCounter {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.state.CommonCounter
}

// ListSkippedCounters implements mirror.Owner.
func (u *unit) ListSkippedCounters() control.CounterGaps {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.state.Shared.SkippedCounters
}

// SetCommonCounter implements mirror.Owner.
func (u *unit) SetCommonCounter(counter base.FlushCounter) error {
	u.mutex.Lock()
	u.state.CommonCounter = counter
	u.mutex.Unlock()
	return u.saveChangedState()
}

// saveState makes the current state durable on this replica. It always writes, so it also tests the disk.
func (u *unit) saveState() error { return u.writeState(false) }

// saveChangedState is saveState that does not write a state that is already durable.
func (u *unit) saveChangedState() error { return u.writeState(true) }

func (u *unit) writeState(skipsUnchanged bool) error {
	u.fileMutex.Lock()
	defer u.fileMutex.Unlock()
	if u.isFileClosed {
		return os.ErrClosed
	}
	u.mutex.Lock()
	state := encodeJSON(u.state)
	u.mutex.Unlock()
	if skipsUnchanged && bytes.Equal(state, u.savedState) {
		return nil
	}
	defer u.watchdog.BeginAccess().End()
	u.faults.disk.waitForAccess()
	u.faults.stateSaveGate.Wait(nil)
	u.node.Machine.WaitForDisk()
	err := writeStateFile(u.settings.DataDirectory, state)
	if u.savedState = state; err != nil {
		u.savedState = nil
		u.failStorage(err)
	}
	return err
}

// writeStateFile stores an encoded durableState.
func writeStateFile(directory string, state []byte) error {
	file := encodeJSON(stateFile{stateFormatVersion, crc32.ChecksumIEEE(state), state})
	return replaceInReservedSpace(filepath.Join(directory, stateFileName), append(file, 0))
}

// replaceInReservedSpace replaces a file atomically. It exchanges two
// preallocated files, so that a fence succeeds on a full disk too.
func replaceInReservedSpace(path string, data []byte) error {
	sparePath := path + ".spare"
	spare, err := os.OpenFile(sparePath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	size, err := spare.Seek(0, io.SeekEnd)
	data = append(data, make([]byte, -len(data)&(base.BlockSize-1))...) // Whole pages replace an unreadable sector without reading it.
	if err == nil {
		_, err = spare.WriteAt(append(data, make([]byte, max(0, stateFileSize-size))...), 0)
	}
	if err == nil && len(data) <= stateCopyOffset {
		_, err = spare.WriteAt(data, stateCopyOffset)
	}
	if err := errors.Join(err, spare.Sync(), spare.Close()); err != nil {
		return err
	}
	switch err := unix.Renameat2(unix.AT_FDCWD, sparePath, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE); {
	case errors.Is(err, fs.ErrNotExist): // The first call creates both files.
		if err := os.Rename(sparePath, path); err != nil {
			return err
		}
		return replaceInReservedSpace(path, data)
	case err != nil:
		return fmt.Errorf("exchange %s with %s: %w", path, sparePath, err)
	}
	return atomicfile.SyncDirectory(filepath.Dir(path))
}

// encodeJSON encodes a value whose type cannot fail to encode.
func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}
