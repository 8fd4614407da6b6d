package metadata

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
)

// tallies.unitFiles counts the rows that tie a file to a unit: its home, its storage, and the handles of the layers that
// it has written or that it is the snapshot of. So it has every file for which ListFileAndHandleUnits names the unit, and a few more.

const unitPrefixLength = 4

func encodeUnitFile(unit base.UnitID, file base.FileID) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(unit)), uint64(file)))
}

func (t *tallies) addUnitFile(unit base.UnitID, file base.FileID, sign int64) {
	if unit != 0 && file != 0 {
		t.unitFiles.Add(encodeUnitFile(unit, file), sign)
	}
}

func (t *tallies) observeHome(id base.FileID, file File, sign int64) {
	t.addUnitFile(file.HomeUnit, id, sign)
}

func (t *tallies) observeLayer(layer Layer, sign int64) {
	for _, assigned := range layer.Handles {
		t.addUnitFile(assigned.Unit, layer.File, sign)
		t.addUnitFile(assigned.Unit, layer.Snapshot, sign)
	}
}

// scanUnitFiles iterates, by id, over the files for which ListFileAndHandleUnits names unit, including deleted ones.
func (s *State) scanUnitFiles(unit base.UnitID) iter.Seq[File] {
	return func(yield func(File) bool) {
		first := encodeUnitFile(unit, 0)
		for key := range s.tallies.unitFiles.ScanFrom(first) {
			if !strings.HasPrefix(key, first[:unitPrefixLength]) {
				return
			}
			file, found := s.findFileOrDeleted(base.FileID(binary.BigEndian.Uint64([]byte(key[unitPrefixLength:]))))
			if found && slices.Contains(s.ListFileAndHandleUnits(file), unit) && !yield(file) {
				return
			}
		}
	}
}

// ListUnitFiles returns the files that have their home, any storage or their layer on unit.
// A deleted file is listed only while it has a relocation.
func (s *State) ListUnitFiles(unit base.UnitID) (ids []base.FileID) {
	for file := range s.scanUnitFiles(unit) {
		if _, exists := s.files.Get(file.ID); exists {
			ids = append(ids, file.ID)
		}
	}
	for id := range s.relocations.All() {
		if _, hasStorage := s.usage.Get(id, unit); hasStorage && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (c *checker) checkUnitFiles() {
	for _, files := range []iter.Seq2[base.FileID, File]{c.files.All(), c.deletedFiles.All()} {
		for id, file := range files {
			for _, unit := range c.ListFileAndHandleUnits(file) {
				if c.tallies.unitFiles.Get(encodeUnitFile(unit, id)) <= 0 {
					c.report("file %d is missing from the files of unit %d", id, unit)
				}
			}
		}
	}
}

// ListPathsByUnit returns ListUnitPaths of every unit, in one scan.
func (s *State) ListPathsByUnit() map[base.UnitID][]string {
	pathsByUnit := map[base.UnitID][]string{}
	s.walkFilesAndSnapshots(func(filePath string, file File) {
		for _, unit := range s.listStorageUnits(file) {
			pathsByUnit[unit] = append(pathsByUnit[unit], filePath)
		}
	})
	return pathsByUnit
}
