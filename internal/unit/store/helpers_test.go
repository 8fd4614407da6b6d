package store

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// testKey makes the tags of the log engine repeatable. With a random key, one damaged entry in 65,536 has the tag of the intact one.
const testKey = 1

func createMemoryDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("/dev/shm", "fencefs-store-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

// runOnEachEngine runs test for every engine on tmpfs, and for those that work on a disk in the temporary directory.
func runOnEachEngine(t *testing.T, size uint64, test func(*testing.T, Options)) {
	t.Parallel()
	for _, engine := range []Engine{EngineInPlace, EngineLog, EngineRing} {
		t.Run(string(engine)+"/memory", func(t *testing.T) { test(t, Options{Directory: createMemoryDirectory(t), Size: size, Engine: engine}) })
	}
	for _, engine := range diskEngines {
		t.Run(string(engine)+"/disk", func(t *testing.T) { test(t, Options{Directory: t.TempDir(), Size: size, Engine: engine}) })
	}
}

var diskEngines = []Engine{EngineLog, EngineRing}

// withStore opens a store for the duration of use.
func withStore(t testing.TB, options Options, use func(Store)) {
	t.Helper()
	store, err := Open(options)
	require.NoError(t, err)
	use(store)
	require.NoError(t, store.Close())
}

func syncStore(t testing.TB, store Store) base.FlushCounter {
	t.Helper()
	counter, err := Sync(store)
	require.NoError(t, err)
	return counter
}

// fillSectors makes each sector of data identify its address and version. Version 0 is zeros.
func fillSectors(data []byte, offset base.DeviceOffset, version uint32) []byte {
	for sector := range slices.Chunk(data, base.SectorSize) {
		clear(sector)
		if version != 0 {
			binary.LittleEndian.PutUint32(sector, version)
			binary.LittleEndian.PutUint64(sector[base.SectorSize-8:], uint64(offset)^uint64(version))
		}
		offset += base.SectorSize
	}
	return data
}

// model applies random changes to a range of a store, and knows what each sector may hold.
type model struct {
	t      testing.TB
	random *rand.Rand
	extent base.DeviceRange
	// versions lists, for each sector, its last durable version and all later ones.
	versions    [][]uint32
	unsynced    []int
	lastVersion uint32
	counter     base.FlushCounter
	buffer      []byte
	tearLimit   base.DeviceOffset // A block below it may be torn.
}

func newModel(t testing.TB, seed uint64, extent base.DeviceRange) *model {
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), extent: extent, buffer: make([]byte, extent.Length())}
	m.versions = make([][]uint32, extent.Length()/base.SectorSize)
	for index := range m.versions {
		m.versions[index] = []uint32{0}
	}
	return m
}

// drawChange records a random change, and returns its range and version.
func (m *model) drawChange() (base.DeviceRange, uint32) {
	m.lastVersion++
	version, count := m.lastVersion, 1+m.random.IntN(8<<m.random.IntN(8))
	if m.random.IntN(40) == 0 {
		version, count = 0, 1+m.random.IntN(8<<m.random.IntN(11))
	}
	first := m.random.IntN(1 + m.random.IntN(len(m.versions)))
	if m.random.IntN(8) > 0 {
		first, count = first&^7, (count+7)&^7
	}
	count = min(count, len(m.versions)-first)
	for index := first; index < first+count; index++ {
		m.versions[index], m.unsynced = append(m.versions[index], version), append(m.unsynced, index)
	}
	return base.NewRange(m.extent.Start+base.LBA(first).Offset(), uint64(count)*base.SectorSize), version
}

func (m *model) applyChange(store Store) error {
	extent, version := m.drawChange()
	if version == 0 {
		return store.Deallocate(extent)
	}
	return store.Write(fillSectors(m.buffer[:extent.Length()], extent.Start, version), extent.Start)
}

func (m *model) applyChanges(store Store, count int) {
	m.t.Helper()
	for range count {
		require.NoError(m.t, m.applyChange(store))
	}
}

func (m *model) markDurable() {
	for _, index := range m.unsynced {
		m.versions[index] = append(m.versions[index][:0], m.versions[index][len(m.versions[index])-1])
	}
	m.unsynced = m.unsynced[:0]
}

func (m *model) syncChanges(store Store) {
	store.RaiseFlushCounter(m.counter + 1)
	m.counter = syncStore(m.t, store)
	m.markDurable()
}

// verifyAfterCrash requires permitted contents, adopts them, and returns how many sectors lost their last change.
func (m *model) verifyAfterCrash(store Store) (lostCount int) {
	m.t.Helper()
	if store.FlushCounter() < m.counter {
		m.t.Fatalf("flush counter fell from %d to %d", m.counter, store.FlushCounter())
	}
	require.NoError(m.t, store.Read(m.buffer, m.extent.Start))
	m.verifyBlocksAreWhole()
	expected := make([]byte, base.SectorSize)
	for index, versions := range m.versions {
		sector, offset := m.buffer[index*base.SectorSize:][:base.SectorSize], m.extent.Start+base.LBA(index).Offset()
		version := binary.LittleEndian.Uint32(sector)
		if !slices.Contains(versions, version) || !bytes.Equal(sector, fillSectors(expected, offset, version)) {
			m.t.Fatalf("the sector at %d has version %d or is damaged; expected one of %v", offset, version, versions)
		}
		if version != versions[len(versions)-1] {
			lostCount++
		}
		m.versions[index] = append(versions[:0], version)
	}
	return lostCount
}

// verifyBlocksAreWhole requires equal versions in m.buffer for adjacent sectors of a block that had the same changes.
func (m *model) verifyBlocksAreWhole() {
	m.t.Helper()
	getVersion := func(index int) uint32 { return binary.LittleEndian.Uint32(m.buffer[index*base.SectorSize:]) }
	for index := 1; index < len(m.versions); index++ {
		offset := m.extent.Start + base.LBA(index).Offset()
		if offset >= m.tearLimit && offset%blockSize != 0 && slices.Equal(m.versions[index], m.versions[index-1]) && getVersion(index) != getVersion(index-1) {
			m.t.Fatalf("a block is torn at offset %d: it has versions %d and %d", offset, getVersion(index-1), getVersion(index))
		}
	}
}

func (m *model) verifyLatest(store Store) {
	m.t.Helper()
	if lostCount := m.verifyAfterCrash(store); lostCount > 0 {
		m.t.Fatalf("%d sectors are stale", lostCount)
	}
}

// runWithEachPolicy runs test with the cleaning and growth of a disk, and with those of tmpfs.
// The test sets memory in its fileOperations, whose functions it still chooses.
func runWithEachPolicy(t *testing.T, test func(t *testing.T, memory *memoryLog)) {
	t.Parallel()
	t.Run("disk", func(t *testing.T) { test(t, nil) })
	t.Run("memory", func(t *testing.T) { test(t, new(memoryLog)) })
}
