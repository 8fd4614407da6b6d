package metadata

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fencefs/fencefs/internal/base"
)

// newRestoreInput returns an input in which every unit is present.
func (f *fixture) newRestoreInput(records map[base.UnitID][]ReuseRecord) RestoreInput {
	input := RestoreInput{Term: f.Term() + RestoreTermGap, Units: map[base.UnitID]RestoredUnit{}}
	for _, unit := range f.ListUnits() {
		input.Units[unit.ID] = RestoredUnit{Records: records[unit.ID], Replicas: unit.Replicas, Mirror: unit.Mirror}
	}
	return input
}

const (
	restoreModelFileCount  = 3
	restoreModelBlockCount = 8
	restoreModelUnitSize   = 32 * base.BlockSize
)

// blockContent identifies a write. The zero value is a zeroed block.
type blockContent struct {
	file    base.FileID
	offset  base.FileOffset
	version uint32
}

type deviceBlock struct {
	unit   base.UnitID
	offset base.DeviceOffset
}

type fileBlock struct {
	file   base.FileID
	offset base.FileOffset
}

// restoreModel runs a cluster on simulated units, and remembers what a restore of its backup owes the guests.
type restoreModel struct {
	*fixture
	requester Requester
	fileIDs   []base.FileID
	devices   map[deviceBlock]blockContent
	logs      map[base.UnitID][]ReuseRecord
	lastValue uint32
	// hasCRCTrailers gives all data the same checksum.
	hasCRCTrailers bool
	// hasUnsharedRecord marks the targets of moves that a source has not recorded. Package units reports their loss.
	hasUnsharedRecord map[base.UnitID]bool
	backup            *State
	// expected has the newest content of each block that the backup maps, until the block is discarded.
	expected map[fileBlock]blockContent
}

func newRestoreModel(t testReporter) *restoreModel {
	m := &restoreModel{fixture: newFixture(t, 0), devices: map[deviceBlock]blockContent{}, logs: map[base.UnitID][]ReuseRecord{}}
	m.hasUnsharedRecord = map[base.UnitID]bool{}
	for range 3 {
		m.zeroUnit(m.addUnit(restoreModelUnitSize), restoreModelUnitSize)
	}
	m.requester = newRequester(m.connectNative("host0"))
	for index := range restoreModelFileCount {
		id := mustApply(m.fixture, CreateImage{
			Directory: RootID, Name: fmt.Sprint("file", index), Size: restoreModelBlockCount * base.BlockSize, Shared: true, Placement: Placement{ExtentSize: base.BlockSize},
		}).ID
		m.fileIDs = append(m.fileIDs, id)
		m.writeBlocks(id, 0, restoreModelBlockCount)
	}
	return m
}

func scanBlocks(extents ...base.Extent) iter.Seq2[base.FileOffset, deviceBlock] {
	return func(yield func(base.FileOffset, deviceBlock) bool) {
		for _, extent := range extents {
			for offset := extent.Range.Start; offset < extent.Range.End && extent.State != base.NoneData; offset += base.BlockSize {
				if !yield(offset, deviceBlock{extent.Unit, extent.Clip(base.NewRange(offset, base.BlockSize)).Storage}) {
					return
				}
			}
		}
	}
}

func (m *restoreModel) computeChecksum(extent base.Extent) (uint32, error) {
	hash := crc32.NewIEEE()
	for _, block := range scanBlocks(extent) {
		if !m.hasCRCTrailers {
			fmt.Fprint(hash, m.devices[block])
		}
	}
	return hash.Sum32(), nil
}

func (m *restoreModel) computeDigest(extent base.Extent) ([sha256.Size]byte, error) {
	var content []byte
	for _, block := range scanBlocks(extent) {
		content = fmt.Append(content, m.devices[block])
	}
	return sha256.Sum256(content), nil
}

func (m *restoreModel) appendRecord(unit base.UnitID, record ReuseRecord) {
	m.logs[unit] = append(m.logs[unit], record)
	mustApply(m.fixture, MarkZeroed{Unit: unit, Ranges: record.Ranges, Commits: record.Commits})
}

func (m *restoreModel) zeroUnit(unit base.UnitID, maxBytes uint64) {
	ranges := m.ListDirtyRanges(unit, restoreModelUnitSize, maxBytes)
	for _, r := range ranges {
		for offset := r.Start; offset < r.End; offset += base.BlockSize {
			delete(m.devices, deviceBlock{unit, offset})
		}
	}
	m.appendRecord(unit, ReuseRecord{Ranges: ranges})
}

func (m *restoreModel) writeBlocks(file base.FileID, first, end int) {
	extents, _ := tryApply(m.fixture, newMediatedWrite(m.requester, file, first, end)) // It can lack zeroed space.
	m.lastValue++
	for offset, block := range scanBlocks(extents...) {
		m.devices[block] = blockContent{file, offset, m.lastValue}
		if _, isExpected := m.expected[fileBlock{file, offset}]; isExpected {
			m.expected[fileBlock{file, offset}] = m.devices[block]
		}
	}
}

func (m *restoreModel) takeBackup() {
	m.backup, m.expected = m.Clone(), map[fileBlock]blockContent{}
	for _, id := range m.fileIDs {
		for offset, block := range scanBlocks(m.MapExtents(m.mustGetFile(id), allBlocks, 0)...) {
			m.expected[fileBlock{id, offset}] = m.devices[block]
		}
	}
}

// relocationCourse says what happens during one relocation.
type relocationCourse struct {
	backupStage  int // 18 is before the copy, and 19 after it. Any other takes no backup.
	isSourceFull bool
	outcome      string
	// isBehind makes the backup that of a server which missed the rest, and then began a term of its own.
	isBehind bool
}

func drawCourse(t *rapid.T) relocationCourse {
	return relocationCourse{
		rapid.IntRange(0, 19).Draw(t, "backupStage"), rapid.IntRange(0, 3).Draw(t, "sourceSpace") == 3,
		rapid.SampledFrom([]string{"recorded commit", "commit", "abandoned"}).Draw(t, "outcome"), rapid.Bool().Draw(t, "isBehind"),
	}
}

func (m *restoreModel) relocate(file base.FileID, destination base.UnitID, maxBytes uint64, course relocationCourse) {
	relocation, _ := tryApply(m.fixture, BeginRelocation{File: file, Destination: destination, MaxBytes: maxBytes})
	if course.backupStage == 18 {
		m.takeBackup()
	}
	id := RelocationID{m.Term(), relocation.Number}
	m.hasUnsharedRecord[destination] = m.hasUnsharedRecord[destination] || course.isSourceFull
	for _, move := range relocation.Moves {
		for offset, source := range scanBlocks(move.Source) {
			for _, target := range scanBlocks(move.Target.Clip(base.NewRange(offset, base.BlockSize))) {
				m.devices[target] = m.devices[source]
			}
		}
		checksum, _ := m.computeChecksum(move.Source)
		record := ReuseRecord{Moves: []RecordedMove{{Move: move, File: file, RelocationID: id, Checksum: checksum}}}
		m.appendRecord(move.Target.Unit, record)
		if !course.isSourceFull {
			m.appendRecord(move.Source.Unit, record)
		}
	}
	if course.backupStage == 19 {
		m.takeBackup()
	}
	if course.isBehind && course.backupStage >= 18 {
		mustApply(&fixture{m.backup, m.t}, BeginTerm{Term: m.Term() + 1})
	}
	mustApply(m.fixture, EndRelocation{File: file, Commit: course.outcome != "abandoned"})
	if course.outcome == "recorded commit" {
		m.appendRecord(destination, ReuseRecord{Commits: []RelocationID{id}})
	}
}

func (m *restoreModel) runStep(t *rapid.T) {
	file, unit := rapid.SampledFrom(m.fileIDs).Draw(t, "file"), rapid.SampledFrom(m.units.Keys()).Draw(t, "unit")
	first := rapid.IntRange(0, restoreModelBlockCount-1).Draw(t, "first")
	end := rapid.IntRange(first+1, restoreModelBlockCount).Draw(t, "end")
	switch rapid.SampledFrom([]string{"write", "write", "relocate", "relocate", "zero", "zero", "discard"}).Draw(t, "step") {
	case "write":
		m.writeBlocks(file, first, end)
	case "relocate":
		m.relocate(file, unit, uint64(end)*base.BlockSize, drawCourse(t))
	case "zero":
		m.zeroUnit(unit, uint64(end)*2*base.BlockSize)
	case "discard":
		mustApply(m.fixture, Deallocate{Requester: m.requester, File: file, Range: newBlockRange(first, first+1)})
		delete(m.expected, fileBlock{file, newBlockRange(first, end).Start})
	}
}

// prepareInput returns the backup, and the input of its restore with every unit present.
func (m *restoreModel) prepareInput() (*fixture, RestoreInput) {
	restored, records := &fixture{m.backup.Clone(), m.t}, map[base.UnitID][]ReuseRecord{}
	for _, unit := range restored.ListUnits() {
		records[unit.ID] = m.logs[unit.ID][unit.GetReuseLogStart():]
	}
	input := restored.newRestoreInput(records)
	input.Term, input.ComputeChecksum = max(input.Term, m.Term()+RestoreTermGap), m.computeChecksum
	input.ComputeDigest = m.computeDigest
	return restored, input
}

// continueFromBackup restores the backup without lostUnits, and continues in the new history.
func (m *restoreModel) continueFromBackup(lostUnits ...base.UnitID) RestoreReport {
	restored, input := m.prepareInput()
	for _, unit := range lostUnits {
		delete(input.Units, unit)
	}
	report, err := restored.PrepareRestore(input)
	requireEqual(restored, "PrepareRestore error", err, nil)
	restored.requireConsistent()
	m.fixture = restored
	for _, unit := range m.units.Keys() {
		mustApply(m.fixture, ActivateUnit{Unit: unit, FencedKeys: m.fences.Keys()})
	}
	m.requester = newRequester(m.connectNative("host0"))
	return report
}

func (m *restoreModel) readFile(id base.FileID) (versions [restoreModelBlockCount]uint32) {
	for offset, block := range scanBlocks(m.MapExtents(m.mustGetFile(id), allBlocks, 0)...) {
		versions[offset/base.BlockSize] = m.devices[block].version
	}
	return versions
}

// listUnits returns the home of the first file, and the two other units.
func (m *restoreModel) listUnits() (home, second, third base.UnitID) {
	home = m.mustGetFile(m.fileIDs[0]).HomeUnit
	return home, home%3 + 1, (home+1)%3 + 1
}

// A restored file has the newest data of every block that it has held since the backup, or
// is reported. It never has another's, whichever relocations were committed or abandoned.
func TestRestoreKeepsTheNewestCopyOfEveryBlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newRestoreModel(t)
		m.takeBackup()
		for range rapid.IntRange(1, 40).Draw(t, "stepCount") {
			m.runStep(t)
			if rapid.IntRange(0, 19).Draw(t, "restoreStage") == 19 {
				uncertainPaths := m.continueFromBackup().UncertainPaths
				maps.DeleteFunc(m.expected, func(block fileBlock, _ blockContent) bool {
					return slices.Contains(uncertainPaths, fmt.Sprint("file", slices.Index(m.fileIDs, block.file)))
				})
			}
		}
		restored, input := m.prepareInput()
		lostUnit := base.UnitID(rapid.IntRange(1, 9).Draw(t, "lostUnit"))
		if !m.hasUnsharedRecord[lostUnit] {
			delete(input.Units, lostUnit)
		}
		report, err := restored.PrepareRestore(input)
		requireEqual(restored, "PrepareRestore error", err, nil)
		restored.requireConsistent()
		for unit := range report.MissingPaths {
			requireEqual(restored, "unit with missing data", unit, lostUnit)
		}

		for index, id := range m.fileIDs {
			actual := map[base.FileOffset]blockContent{}
			for offset, block := range scanBlocks(restored.MapExtents(restored.mustGetFile(id), allBlocks, 0)...) {
				if actual[offset] = m.devices[block]; actual[offset] != (blockContent{}) && (actual[offset].file != id || actual[offset].offset != offset) {
					t.Fatalf("offset %d of file %d shows %+v", offset, id, actual[offset])
				}
			}
			for block, expected := range m.expected {
				if block.file == id && !slices.Contains(slices.Concat(report.MissingPaths[lostUnit], report.UncertainPaths), fmt.Sprint("file", index)) {
					requireEqual(restored, fmt.Sprintf("content of %+v", block), actual[block.offset], expected)
				}
			}
		}
	})
}

func TestRestoreNamesACopyThatChangedWithoutItsChecksum(t *testing.T) {
	for _, course := range []relocationCourse{{outcome: "commit"}, {outcome: "commit", backupStage: 19}} {
		m := newRestoreModel(t)
		m.hasCRCTrailers = true
		m.takeBackup()
		_, second, _ := m.listUnits()
		m.relocate(m.fileIDs[0], second, restoreModelUnitSize, course)
		m.writeBlocks(m.fileIDs[0], 0, 1)
		requireEqual(m.fixture, "uncertain paths", m.continueFromBackup().UncertainPaths, []string{"file0"})
	}
}

// The second move's target is older than its source, and only the source's record would show that the file was there.
func TestRestoreNamesAnAbandonedMoveThatItsSourceHasNotRecorded(t *testing.T) {
	m := newRestoreModel(t)
	m.takeBackup()
	file := m.fileIDs[0]
	home, second, third := m.listUnits()
	m.relocate(file, second, restoreModelUnitSize, relocationCourse{outcome: "commit"})
	m.writeBlocks(file, 0, 1)
	// Both copies are then partly zeroed, so the outcome of the first move is unknown.
	mustApply(m.fixture, Deallocate{Requester: m.requester, File: file, Range: newBlockRange(1, 2)})
	m.zeroUnit(second, restoreModelUnitSize)
	m.zeroUnit(home, base.BlockSize)
	m.relocate(file, third, restoreModelUnitSize, relocationCourse{isSourceFull: true, outcome: "abandoned"})
	m.writeBlocks(file, 2, 3)

	restored, input := m.prepareInput()
	report, err := restored.PrepareRestore(input)
	requireEqual(restored, "PrepareRestore error", err, nil)
	requireEqual(restored, "uncertain paths", report.UncertainPaths, []string{"file0"})
}

// A discard frees the source too, so that is no proof of a commit.
func TestRestoreUndoesNoDiscardAfterAnAbandonedMove(t *testing.T) {
	for _, isSourceWritten := range []bool{false, true} {
		m := newRestoreModel(t)
		m.takeBackup()
		file := m.fileIDs[0]
		home, second, _ := m.listUnits()
		m.relocate(file, second, restoreModelUnitSize, relocationCourse{outcome: "abandoned"})
		if isSourceWritten {
			m.writeBlocks(file, 4, 5)
		}
		mustApply(m.fixture, Deallocate{Requester: m.requester, File: file, Range: newBlockRange(1, 3)})
		m.zeroUnit(home, restoreModelUnitSize)
		expected := m.readFile(file)
		report := m.continueFromBackup()
		if !isSourceWritten {
			requireEqual(m.fixture, "uncertain paths", report.UncertainPaths, []string{"file0"})
			continue
		}
		requireEqual(m.fixture, "versions of the blocks", m.readFile(file), expected)
		requireEqual(m.fixture, "cleared paths", report.ClearedPaths, []string{"file0"})
		requireEqual(m.fixture, "uncertain and followed paths", slices.Concat(report.UncertainPaths, report.FollowedPaths), nil)
	}
}

func TestSecondRestoreKeepsTheBlocksOfAReturnedUnit(t *testing.T) {
	m := newRestoreModel(t)
	m.takeBackup()
	file := m.fileIDs[0]
	expected := m.readFile(file)
	home, second, third := m.listUnits()
	m.continueFromBackup(home)
	m.zeroUnit(second, restoreModelUnitSize)
	m.zeroUnit(third, restoreModelUnitSize)
	m.writeBlocks(file, 0, restoreModelBlockCount)
	for _, destination := range []base.UnitID{second, third} {
		m.relocate(file, destination, restoreModelUnitSize, relocationCourse{outcome: "recorded commit"})
	}
	report := m.continueFromBackup()
	requireEqual(m.fixture, "versions of the blocks", m.readFile(file), expected)
	requireEqual(m.fixture, "followed paths", report.FollowedPaths, nil)
}

func TestRestoreFollowsAMoveThatAServerBehindHasAbandoned(t *testing.T) {
	for _, backupStage := range []int{18, 19} {
		m := newRestoreModel(t)
		file := m.fileIDs[0]
		home, second, _ := m.listUnits()
		m.relocate(file, second, restoreModelUnitSize, relocationCourse{backupStage: backupStage, isBehind: true, outcome: "recorded commit"})
		m.writeBlocks(file, 0, 1)
		m.zeroUnit(home, restoreModelUnitSize)
		expected := m.readFile(file)
		report := m.continueFromBackup()
		requireEqual(m.fixture, "versions of the blocks", m.readFile(file), expected)
		requireEqual(m.fixture, "uncertain paths", report.UncertainPaths, nil)
	}
}

func TestRestoreDoesNotReturnToTheSourceOfDiscardedBlocks(t *testing.T) {
	m := newRestoreModel(t)
	m.takeBackup()
	file := m.fileIDs[0]
	_, second, _ := m.listUnits()
	m.relocate(file, second, restoreModelUnitSize, relocationCourse{outcome: "recorded commit"})
	mustApply(m.fixture, Deallocate{Requester: m.requester, File: file, Range: newBlockRange(1, 3)})
	m.zeroUnit(second, restoreModelUnitSize)
	expected := m.readFile(file)
	report := m.continueFromBackup()
	requireEqual(m.fixture, "versions of the blocks", m.readFile(file), expected)
	requireEqual(m.fixture, "cleared paths", report.ClearedPaths, []string{"file0"})
}

func TestRestoreNamesBlocksThatOnlyAnUndatedRecordHas(t *testing.T) {
	m := newRestoreModel(t)
	m.takeBackup()
	for index, id := range m.fileIDs[:2] {
		extent := m.MapExtents(m.mustGetFile(id), allBlocks, 0)[0]
		m.logs[extent.Unit] = append(m.logs[extent.Unit], ReuseRecord{Ranges: []base.DeviceRange{extent.StorageRange()}, IsUndated: index == 0})
	}
	requireEqual(m.fixture, "undated paths", m.continueFromBackup().UndatedPaths, []string{"file0"})
}

func TestRelocationLeavesAQuarantinedHomeWithoutData(t *testing.T) {
	f := newFixture(t, 2)
	file := f.createImage("image")
	home := f.mustGetFile(file).HomeUnit
	mustApply(f, QuarantineUnit{Unit: home})
	mustApply(f, BeginRelocation{File: file, Destination: 3 - home})
	mustApply(f, RemoveUnit{Unit: home})
}

func TestAbandonedRelocationKeepsTheHomeUnit(t *testing.T) {
	f := newFixture(t, 2)
	file := f.createSharedFile("file")
	mustApply(f, newMediatedWrite(newRequester(f.connectNative("host0")), file, 0, 1))
	home := f.mustGetFile(file).HomeUnit
	mustApply(f, DrainUnit{Unit: home, Draining: true})
	for _, begin := range []BeginRelocation{{File: file, Destination: 3 - home}, {File: file, Unit: home}} {
		mustApply(f, begin)
		mustApply(f, BeginTerm{Term: f.Term() + 1})
		requireEqual(f, "units of the file", f.ListFileUnits(f.mustGetFile(file)), []base.UnitID{home})
		mustApply(f, ActivateUnit{Unit: 1})
		mustApply(f, ActivateUnit{Unit: 2})
	}
}

func TestCommitStaysListedUntilItsRecordIsCounted(t *testing.T) {
	m := newRestoreModel(t)
	_, second, _ := m.listUnits()
	m.relocate(m.fileIDs[0], second, base.BlockSize, relocationCourse{outcome: "commit"})
	commits := []RelocationID{{m.Term(), m.last.Relocation}}
	m.relocate(m.fileIDs[0], second, base.BlockSize, relocationCourse{outcome: "recorded commit"})
	mustApply(m.fixture, BeginTerm{Term: m.Term() + 1})
	unit, _ := m.units.Get(second)
	requireEqual(m.fixture, "unrecorded commits", unit.UnrecordedCommits, commits)
}

func TestRevokedLayoutDoesNotWaitForTheHomeThatItsFileHasLeft(t *testing.T) {
	f := newFixture(t, 2)
	file, client := f.createSharedFile("file"), f.connectNative("host0")
	home := f.mustGetFile(file).HomeUnit
	mustApply(f, GetLayout{Requester: newRequester(client), File: file, Mode: base.IOModeRead, Required: newBlockRange(0, 1)})
	mustApply(f, SuspendUnit{Unit: home})
	_, err := tryApply(f, LeaveLostHome{File: file})
	requireEqual(f, "whether a live layout conflicts", err != nil, true)
	mustApply(f, BeginFence{Key: client.Key})
	mustApply(f, ConfirmFence{Unit: 3 - home, Keys: []base.Key{client.Key}})
	_, err = tryApply(f, LeaveLostHome{File: file})
	requireEqual(f, "whether a relocation waits for the fence on the home unit", err != nil, true)
	mustApply(f, LeaveLostHome{File: file, IsUnitRemoval: true})
	requireEqual(f, "layout count", f.layouts.Len(), 0)
	mustApply(f, RemoveUnit{Unit: home})
}
