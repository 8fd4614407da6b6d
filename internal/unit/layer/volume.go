// Package layer keeps the snapshots and clones of a unit, by redirect on write. docs/layers.md describes its format and rules.
//
// An address is a layer handle and an offset in the unit (base.LayerHandle.GetAddress).
// The unit serves handle 0 from its device directly, and calls a Volume for the others.
package layer

import (
	"errors"
	"log/slog"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/unit/mirror"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// A Volume also returns the errors of its Device. A full pool is store.ErrNoSpace.
var (
	// ErrUnknownLayer is reported as scsi.SenseUnknownLayer.
	ErrUnknownLayer = errors.New("layer is absent or deleted")
	// ErrConflict is reported as scsi.SenseLayerConflict.
	ErrConflict = errors.New("command contradicts the layer table")
	// ErrCorrupt is a medium error.
	ErrCorrupt = errors.New("layer metadata is corrupt")
	// ErrIncomplete is reported as scsi.SenseLayerCopyIncomplete.
	ErrIncomplete = errors.New("the copy has made progress, and must be repeated")
	// ErrClosed is the result of a call that Close has ended.
	ErrClosed = errors.New("layer volume is closed")
)

// Volume is the layers of one unit during one period as the primary. Its methods are safe for concurrent use.
//
// Data has the semantics of store.Store, except that a flush covers a change only after WriteJournal.
// A method may wait for Device.Sync, except for TryRead, WriteJournal and GetStatistics.
type Volume interface {
	// Recover replays the journal. It writes nothing if the unit never had a layer. Other methods call it if needed.
	Recover() error
	// Read fills buffer from address, whose handle is not 0.
	Read(buffer []byte, address base.DeviceOffset) error
	// TryRead is Read without waiting. If it returns false, buffer is undefined and Read has to be used.
	TryRead(buffer []byte, address base.DeviceOffset) bool
	// Write stores data at address, whose handle is not 0.
	Write(data []byte, address base.DeviceOffset) error
	// PreparePlainWrite precedes each write through handle 0. It fails if that would take space which is reserved for
	// the changes that free space. Unless one of those has found the store full, it costs one atomic load.
	PreparePlainWrite(extent base.DeviceRange) error
	// Deallocate makes addresses, whose handle is not 0, read as zeros.
	Deallocate(addresses base.DeviceRange) error
	// AllocationStatus describes a non-empty prefix of addresses, whose handle is not 0.
	AllocationStatus(addresses base.DeviceRange) (store.Allocation, error)
	// Reset is the leader's plain UNMAP: it deallocates extent at home, and makes every layer read its whole blocks from there.
	Reset(extent base.DeviceRange) error
	// WriteJournal must succeed before each flush of the device that is acknowledged to an initiator.
	// Without new redirections it costs two atomic loads.
	WriteJournal() error

	// SetLayers applies rows in order, each atomically. base.LayerRow and base.LayerState have the rules.
	SetLayers(rows []base.LayerRow) error
	// GetLayers returns at most maxCount rows that are not absent, from handle first on.
	GetLayers(first base.LayerHandle, maxCount int) (base.PoolUsage, []base.LayerRow, error)
	// RemoveLayer merges a deleted layer into its only child, or drops it, in every region that ranges touch. An absent layer is no error.
	RemoveLayer(handle base.LayerHandle, ranges []base.DeviceRange, checkAbort AbortCheck) error
	// CopyHome moves a layer's content of ranges to home. It refuses content that the layer inherits from the pool.
	CopyHome(handle base.LayerHandle, ranges []base.DeviceRange, checkAbort AbortCheck) error
	// CopyChanges is CopyHome for only the blocks that the layer does not read from home. It adds no page, and may end with ErrIncomplete.
	CopyChanges(handle base.LayerHandle, ranges []base.DeviceRange, checkAbort AbortCheck) error
	// CompareLayers returns the runs of extent that two layers read from different blocks. Either may be base.PlainHandle.
	CompareLayers(a, b base.LayerHandle, extent base.DeviceRange, checkAbort AbortCheck) ([]base.DeviceRange, error)
	// FindZeros returns the runs of extent that have no data at home or in any layer.
	FindZeros(extent base.DeviceRange, checkAbort AbortCheck) ([]base.DeviceRange, error)
	// Check reads all metadata beside other calls, and describes its first inconsistencies.
	Check(checkAbort AbortCheck) (problems []string, err error)

	// GetStatistics does no I/O. Its result is zero until Recover has succeeded.
	GetStatistics() Statistics
	// Close drops the cache and writes nothing, like a crash. It waits for a Device.Sync in progress,
	// so the mirror's role must have ended. No other call may be in progress, except for Recover.
	Close()
}

// AbortCheck is called between the regions of a long command, which ends with its error.
type AbortCheck func() error

// Statistics is the state of a Volume, and its counters since Recover.
type Statistics struct {
	Pool                 base.PoolUsage
	LayerCount           uint64
	CachedBytes          uint64
	CacheMissCount       uint64
	RedirectedBlockCount uint64
	CheckpointCount      uint64
}

// Device is a store of GetStoreSize bytes, which writes each aligned block atomically. Its methods are those of store.Store.
type Device interface {
	Read(buffer []byte, offset base.DeviceOffset) error
	TryRead(buffer []byte, offset base.DeviceOffset) bool
	Write(data []byte, offset base.DeviceOffset) error
	Deallocate(extent base.DeviceRange) error
	AllocationStatus(extent base.DeviceRange) (store.Allocation, error)
	// Sync returns once every change that has returned is durable.
	Sync() error
}

type mirrorDevice struct {
	*mirror.Volume
	store store.Store
}

// NewMirrorDevice returns the Device of volume, whose local store is localStore.
func NewMirrorDevice(volume *mirror.Volume, localStore store.Store) Device {
	return &mirrorDevice{volume, localStore}
}

func (d *mirrorDevice) TryRead(buffer []byte, offset base.DeviceOffset) bool {
	return d.store.TryRead(buffer, offset)
}

func (d *mirrorDevice) AllocationStatus(extent base.DeviceRange) (store.Allocation, error) {
	return d.store.AllocationStatus(extent)
}

func (d *mirrorDevice) Sync() error { return mirror.WaitFor(d.Flush) }

// DefaultCacheSize holds the map pages and directories of 512 GiB of changed regions.
const DefaultCacheSize = 2 << 30

// Options configure a Volume.
type Options struct {
	Device    Device
	UnitSize  uint64       // In bytes. It cannot change once the unit has had a layer.
	CacheSize uint64       // In bytes. 0 means DefaultCacheSize. Memory is allocated as pages are read.
	Logger    *slog.Logger // Receives background errors. Nil discards them.
	// GetPoolLimit returns the bytes of the pool from which no more data is redirected. It must not block. Nil means UnitSize.
	GetPoolLimit func() uint64
}

// GetStoreSize returns the size of the store under a unit of unitSize bytes. Unused addresses take no space.
func GetStoreSize(unitSize uint64) uint64 {
	if unitSize > base.MaxLayeredUnitSize {
		return unitSize
	}
	return (2*unitSize + unitSize/256 + 64<<20) &^ (base.BlockSize - 1)
}

// RunCommand runs a decoded vendor-specific command, and returns its reply.
func RunCommand(volume Volume, command scsi.LayerCommand, checkAbort AbortCheck) ([]byte, error) {
	switch command.Action {
	case scsi.ActionSetLayers:
		return nil, volume.SetLayers(command.Rows)
	case scsi.ActionRemoveLayer:
		return nil, volume.RemoveLayer(command.Handle, command.Ranges, checkAbort)
	case scsi.ActionCopyHome:
		return nil, volume.CopyHome(command.Handle, command.Ranges, checkAbort)
	case scsi.ActionCopyChanges:
		return nil, volume.CopyChanges(command.Handle, command.Ranges, checkAbort)
	case scsi.ActionGetLayers:
		usage, rows, err := volume.GetLayers(command.Handle, scsi.MaxLayerRowCount)
		return scsi.EncodeLayerTable(usage, rows), err
	case scsi.ActionCompareLayers:
		runs, err := volume.CompareLayers(command.Handle, command.OtherHandle, command.Ranges[0], checkAbort)
		return scsi.EncodeBlockBitmap(command.Ranges[0], runs), err
	case scsi.ActionFindZeros:
		runs, err := volume.FindZeros(command.Ranges[0], checkAbort)
		return scsi.EncodeBlockBitmap(command.Ranges[0], runs), err
	default:
		problems, err := volume.Check(checkAbort)
		return []byte(strings.Join(problems, "\n")), err
	}
}
