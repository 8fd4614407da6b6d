package layer_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/layer"
)

// fixture is an engine on a device, whose operations must succeed.
type fixture struct {
	*layer.Engine
	t       testing.TB
	options layer.Options
	tuning  layer.Tuning
}

func newFixture(t testing.TB, options layer.Options, tuning layer.Tuning) *fixture {
	f := &fixture{layer.NewEngine(options, tuning), t, options, tuning}
	t.Cleanup(func() { f.Close() })
	return f
}

const (
	memoryUnitSize        = 8 * regionSize
	memorySpareBlockCount = 32
)

var (
	wholeUnit   = []base.DeviceRange{{End: memoryUnitSize}}
	memoryAreas = layer.GetAreas(memoryUnitSize)
)

// newMemoryFixture has no background work.
func newMemoryFixture(t *testing.T, dataBlockLimit uint64) (*fixture, *memoryDevice) {
	device := newMemoryDevice()
	tuning := layer.Tuning{JournalBlockCount: 16, ReserveBlockCount: 64, SpareBlockCount: memorySpareBlockCount, DataBlockLimit: dataBlockLimit, IsSynchronous: true}
	return newFixture(t, layer.Options{Device: device, UnitSize: memoryUnitSize}, tuning), device
}

func (f *fixture) reopen() {
	f.Close()
	f.Engine = layer.NewEngine(f.options, f.tuning)
}

func (f *fixture) flush() {
	f.t.Helper()
	require.NoError(f.t, f.WriteJournal())
	require.NoError(f.t, f.options.Device.Sync())
}

func newRow(handle, parent base.LayerHandle, state base.LayerState) base.LayerRow {
	return base.LayerRow{Handle: handle, Parent: parent, File: 1, Generation: uint64(handle), State: state}
}

func (f *fixture) setLayer(handle, parent base.LayerHandle, state base.LayerState) {
	f.t.Helper()
	require.NoError(f.t, f.SetLayers([]base.LayerRow{newRow(handle, parent, state)}))
}

func (f *fixture) deleteLayer(handle, parent base.LayerHandle, ranges []base.DeviceRange) {
	f.t.Helper()
	f.setLayer(handle, parent, base.LayerDeleted)
	require.NoError(f.t, f.RemoveLayer(handle, ranges, nil))
	f.setLayer(handle, parent, base.LayerAbsent)
	f.flush()
}

// newBlock returns a block that starts with value.
func newBlock(value uint64) []byte {
	return binary.LittleEndian.AppendUint64(make([]byte, 0, blockSize), value)[:blockSize]
}

func getAddress(handle base.LayerHandle, blockIndex uint64) base.DeviceOffset {
	return handle.GetAddress(base.DeviceOffset(blockIndex * blockSize))
}

func (f *fixture) writeValue(handle base.LayerHandle, blockIndex, value uint64) {
	f.t.Helper()
	require.NoError(f.t, f.Write(newBlock(value), getAddress(handle, blockIndex)))
}

func (f *fixture) expectValue(handle base.LayerHandle, blockIndex, expected uint64) {
	f.t.Helper()
	buffer := make([]byte, blockSize)
	require.NoError(f.t, f.Read(buffer, getAddress(handle, blockIndex)))
	require.Equal(f.t, binary.LittleEndian.Uint64(buffer), expected)
}

func (f *fixture) expectConsistent() {
	f.t.Helper()
	problems, err := f.Check(nil)
	require.NoError(f.t, err)
	require.Equal(f.t, problems, nil)
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }
