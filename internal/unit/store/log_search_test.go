package store

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// saveLastBlock writes the store's last block in a record of its own, and returns the slot of that record's header.
func saveLastBlock(t *testing.T, store Store) slot {
	offset := base.DeviceOffset(store.Size() - blockSize)
	saveVersion(t, store, base.NewRange(offset, blockSize), 1)
	return loadEntry(t, store, blockAt(offset)).location.slot() - 1
}

func loadEntry(t *testing.T, store Store, number blockNumber) (entry indexEntry) {
	s := store.(*logStore)
	require.NoError(t, s.accessIndex(func() error { entry = s.index.loadEntry(number); return nil }))
	return entry
}

// eraseLaterRecord leaves a gap in the log after every earlier change, as the reuse of a segment does.
func eraseLaterRecord(t *testing.T, options Options) {
	var position slot
	withStore(t, options, func(store Store) { position = saveLastBlock(t, store) })
	overwriteFile(t, options, logFileName, zeroBlock[:], position.offset())
}

func overwriteEntry(t *testing.T, options Options, number blockNumber, entry indexEntry) {
	order := binary.LittleEndian
	overwriteFile(t, options, indexFileName, order.AppendUint64(nil, uint64(entry.location)), computeEntryOffset(number))
	overwriteFile(t, options, copiesFileName, order.AppendUint64(nil, uint64(entry.copied)), computeEntryOffset(number))
	overwriteFile(t, options, "tags", order.AppendUint16(nil, uint16(entry.tag)), blockSize+2*int64(number))
}

type valueFault int

const (
	noFault valueFault = iota
	zeroedValue
	scrambledValue
	lostWrite
)

// damageCase is one block with two successive versions, of which 0 is a hole, and the faults of its location, tag and copy.
type damageCase struct {
	versions [2]uint32
	faults   [3]valueFault
	entries  [2]indexEntry
}

// listDamageCases returns every case with an intact table. A zeroed copy is also that of an earlier release.
func listDamageCases() (cases []damageCase) {
	for _, versions := range [][2]uint32{{1, 2}, {1, 0}, {0, 2}} {
		for code := range valueFault(64) {
			if faults := [3]valueFault{code & 3, code >> 2 & 3, code >> 4}; slices.Contains(faults[:], noFault) {
				cases = append(cases, damageCase{versions: versions, faults: faults})
			}
		}
	}
	return cases
}

func (c damageCase) computeDamagedEntry() indexEntry {
	const pattern = 0x5ac3965a3c69a5c3
	values := [...]indexEntry{noFault: c.entries[1], zeroedValue: {}, scrambledValue: {pattern, pattern, pattern & 0xffff}, lostWrite: c.entries[0]}
	return indexEntry{location: values[c.faults[0]].location, tag: values[c.faults[1]].tag, copied: values[c.faults[2]].copied}
}

// createDamagedStore gives block N the history and the damage of cases[N]. erasedRecords is "none", "later" or "last version".
func createDamagedStore(t *testing.T, cases []damageCase, erasedRecords string) Options {
	options, erasedSlots := createLogStore(t, 2*regionSize), []slot{}
	withStore(t, options, func(store Store) {
		for step := range 2 {
			for index, c := range cases {
				block := base.NewRange(blockNumber(index).offset(), blockSize)
				if c.versions[step] == 0 {
					require.NoError(t, store.Deallocate(block))
				} else {
					require.NoError(t, store.Write(fillSectors(make([]byte, blockSize), block.Start, c.versions[step]), block.Start))
				}
			}
			syncStore(t, store)
			for index := range cases {
				cases[index].entries[step] = loadEntry(t, store, blockNumber(index))
			}
			if step == 0 && erasedRecords == "last version" {
				heads := store.(*logStore).getDurableHeads()
				erasedSlots = heads[:]
			}
		}
	})
	for _, position := range erasedSlots {
		overwriteFile(t, options, logFileName, zeroBlock[:], position.offset())
	}
	if erasedRecords == "later" {
		eraseLaterRecord(t, options)
	}
	for index, c := range cases {
		overwriteEntry(t, options, blockNumber(index), c.computeDamagedEntry())
	}
	return options
}

func (s *logStore) getDurableHeads() [streamCount]slot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.durable.next.heads
}

func TestDamagedEntryMatchesOnlyItsLastVersion(t *testing.T) {
	t.Parallel()
	for _, erasedRecords := range []string{"none", "later", "last version"} {
		cases := listDamageCases()
		withStore(t, createDamagedStore(t, cases, erasedRecords), func(store Store) {
			for index, c := range cases {
				if _, isResolved := c.computeDamagedEntry().resolveLocation(); !isResolved {
					checkDamageCase(t, store, blockNumber(index).offset(), c, erasedRecords)
				}
			}
		})
	}
}

func checkDamageCase(t *testing.T, store Store, offset base.DeviceOffset, c damageCase, erasedRecords string) {
	check := func(version uint32, hasVersionOfOpen, expected bool) {
		isMatch, err := store.MatchesChecksum(fillSectors(make([]byte, blockSize), offset, version), offset, PeerHistory{HasVersionOfOpen: hasVersionOfOpen})
		if isMatch != expected || err != nil {
			t.Errorf("versions %v, faults %v, erased records %q: version %d with hasVersionOfOpen %t matches: %t, with error %v",
				c.versions, c.faults, erasedRecords, version, hasVersionOfOpen, isMatch, err)
		}
	}
	last := c.versions[1]
	for version := range uint32(4) {
		if version != last {
			check(version, false, false)
		}
	}
	check(3, true, false) // An unflushed write that only the peer has.
	if last != 0 && erasedRecords != "last version" {
		check(0, true, false) // Such a deallocation.
	}
	switch {
	case erasedRecords == "none":
		check(last, false, true)
	case last != 0 && (erasedRecords == "later" || c.faults[0] == noFault || c.faults[2] == noFault), last == 0 && !slices.Contains(c.faults[:], lostWrite):
		check(last, true, true)
	}
}

func TestPeerIsNotCurrentForABlockThatChangedAfterOpen(t *testing.T) {
	t.Parallel()
	options, block := createLogStore(t, regionSize), base.DeviceRange{End: blockSize}
	var entry indexEntry
	withStore(t, options, func(store Store) { saveVersion(t, store, block, 1); entry = loadEntry(t, store, 0) })
	entry = indexEntry{location: entry.location}
	overwriteEntry(t, options, 0, entry)
	withStore(t, options, func(store Store) {
		requireMatch(t, store, fillSectors(make([]byte, blockSize), 0, 1), true)
		require.NoError(t, store.Deallocate(block))
		syncStore(t, store)
		overwriteEntry(t, options, 0, entry)
		if isMatch, err := store.MatchesChecksum(fillSectors(make([]byte, blockSize), 0, 1), 0, PeerHistory{HasVersionOfOpen: true}); isMatch || err != nil {
			t.Errorf("the deallocated version matches: %t, with error %v", isMatch, err)
		}
	})
}

func TestPeerIsCurrentIfTheLogHasEveryRecordSinceItsFlush(t *testing.T) {
	t.Parallel()
	options, blocks := createLogStore(t, 2*regionSize), base.DeviceRange{End: 2 * blockSize}
	saveWithCounter := func(store Store, counter base.FlushCounter) { store.RaiseFlushCounter(counter); syncStore(t, store) }
	var entries [2]indexEntry
	withStore(t, options, func(store Store) {
		saveVersion(t, store, blocks, 1)
		entries = [2]indexEntry{loadEntry(t, store, 0), loadEntry(t, store, 1)}
		saveWithCounter(store, 10)
	})
	var erasedSlot slot
	withStore(t, options, func(store Store) {
		erasedSlot = saveLastBlock(t, store)
		for range 4 * slotsPerSegment / 256 { // No record after the erased one is found in its segment.
			saveVersion(t, store, base.NewRange[base.DeviceOffset](regionSize, 256*blockSize), 1)
		}
		saveWithCounter(store, 20)
		saveWithCounter(store, 30)
		require.NoError(t, store.Deallocate(base.NewRange[base.DeviceOffset](blockSize, blockSize)))
		saveWithCounter(store, 40)
	})
	overwriteFile(t, options, logFileName, zeroBlock[:], erasedSlot.offset())
	for number, entry := range entries {
		overwriteEntry(t, options, blockNumber(number), indexEntry{copied: entry.copied})
	}
	withStore(t, options, func(store Store) {
		for counter, isCurrent := range map[base.FlushCounter]bool{0: false, 10: false, 29: false, 30: true} {
			for offset, expected := range map[base.DeviceOffset]bool{0: isCurrent, blockSize: false} {
				isMatch, err := store.MatchesChecksum(fillSectors(make([]byte, blockSize), offset, 1), offset, PeerHistory{FlushCounter: counter})
				if isMatch != expected || err != nil {
					t.Errorf("with flush counter %d, the block at offset %d matches: %t, with error %v", counter, offset, isMatch, err)
				}
			}
		}
	})
}

func TestTornRecordIsAGapInTheLog(t *testing.T) {
	scan := headerScan{lastSequence: 4}
	for _, sequence := range []sequenceNumber{1, 2, 3, 0, 3, 4, 0, 6} {
		scan.addHeader(recordHeader{sequence: sequence})
	}
	if gap := scan.findLastGap(); gap != 3 {
		t.Errorf("the last gap is %d, expected 3", gap)
	}
}

func TestRevertedDataPageIdentifiesNoVersion(t *testing.T) {
	t.Parallel()
	options, oldContent := Options{Directory: createMemoryDirectory(t), Size: regionSize, Engine: EngineInPlace}, fillSectors(make([]byte, blockSize), 0, 1)
	withStore(t, options, func(store Store) { saveVersion(t, store, base.DeviceRange{End: blockSize}, 2) })
	overwriteFile(t, options, dataFileName, oldContent, 0)
	withStore(t, options, func(store Store) { requireMatch(t, store, oldContent, false) })
}
