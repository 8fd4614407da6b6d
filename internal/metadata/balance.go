package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	// A unit is underused if, with one more file, its score would exceed the median by one part in underuseDivisor.
	underuseDivisor = 8
	// underusedShare is how many new files an underused unit gets for each that another unit gets.
	// New images are the busiest, so a unit that got all of them would be overloaded before it is full.
	underusedShare = 2
	// Below minEstablishedFileCount files on a unit, a single one decides its score.
	minEstablishedFileCount = 4
)

// PlanRelocation sets File.DestinationUnit. A Destination of 0 ends the relocation, and what has moved stays.
type PlanRelocation struct {
	File        base.FileID
	Destination base.UnitID
}

func (c PlanRelocation) apply(s *State) (File, error) {
	file, err := s.getRegularFile(c.File)
	if err == nil && c.Destination != 0 {
		err = BeginRelocation{File: c.File, Destination: c.Destination}.checkUnits(s, file)
	}
	if err != nil {
		return file, err
	}
	file.DestinationUnit = c.Destination
	s.files.Set(file.ID, file)
	return file, nil
}

// ListPlannedRelocations returns the files that have a DestinationUnit.
func (s *State) ListPlannedRelocations() (files []File) {
	for id := range s.tallies.plannedRelocations.All() {
		file, _ := s.files.Get(id)
		files = append(files, file)
	}
	return files
}

// RecordUnitLoad sets Unit.Load.
type RecordUnitLoad struct {
	Unit base.UnitID
	Load base.Load
}

func (c RecordUnitLoad) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		unit.Load = c.Load
		return nil
	})
}

// homeCandidate is a unit that accepts allocations.
type homeCandidate struct {
	Unit
	// freeBytes is reduced by the load: to half at the mean load, and to a third at twice that.
	freeBytes uint64
	weight    uint64 // 1, plus 1 for each file and for each GiB of image size.
}

func (c homeCandidate) getScore(addedWeight uint64) uint64 {
	return c.freeBytes / (c.weight + addedWeight)
}

// listHomeCandidates returns those in service on healthy disks if there are any, the highest score first.
func (s *State) listHomeCandidates() (candidates []homeCandidate) {
	units := s.ListAllocatableUnits()
	isImpaired := func(unit Unit) bool { return unit.Status != UnitInService || unit.DiskState != DiskHealthy }
	if inService := slices.DeleteFunc(slices.Clone(units), isImpaired); len(inService) > 0 {
		units = inService
	}
	meanLoad := base.NegligibleLoad
	for _, unit := range units {
		meanLoad += unit.Load / base.Load(len(units))
	}
	for _, unit := range units {
		candidate := homeCandidate{unit, s.GetUnitSpace(unit.ID).Free(), unit.HomeFileCount + 1}
		candidate.freeBytes -= candidate.freeBytes / uint64(meanLoad+unit.Load) * uint64(unit.Load)
		if s.GetClusterVersion() >= base.ClusterVersion2 {
			candidate.weight += uint64(s.tallies.imageWeights.Get(unit.ID))
		}
		candidates = append(candidates, candidate)
	}
	slices.SortStableFunc(candidates, func(a, b homeCandidate) int { return cmp.Compare(b.getScore(0), a.getScore(0)) })
	return candidates
}

// selectHomeUnit returns the unit with the highest score. Underused units, such as a new one, get
// only their share of the file ids, as long as another unit with several files has a quarter free.
func (s *State) selectHomeUnit() (Unit, error) {
	candidates := s.listHomeCandidates()
	if len(candidates) == 0 {
		return Unit{}, fmt.Errorf("%w: no unit accepts allocations", ErrNoSpace)
	}
	underusedCount := countUnderused(candidates)
	others, underusedTurnCount := candidates[underusedCount:], underusedCount*underusedShare
	turn := int(uint64(s.last.File) % uint64(underusedTurnCount+len(others)))
	if underusedCount == 0 || turn < underusedTurnCount || s.GetClusterVersion() < base.ClusterVersion2 {
		return candidates[0].Unit, nil
	}
	for _, other := range others {
		if space := s.GetUnitSpace(other.ID); other.HomeFileCount >= minEstablishedFileCount && space.Free() > space.Total/4 {
			return other.Unit, nil
		}
	}
	return candidates[0].Unit, nil
}

// countUnderused returns the length of the prefix of candidates that is underused, which is at most half of them.
func countUnderused(candidates []homeCandidate) int {
	var weight, fileCount uint64
	for _, candidate := range candidates {
		weight, fileCount = weight+candidate.weight-1, fileCount+candidate.HomeFileCount
	}
	median := candidates[len(candidates)/2].getScore(0)
	return slices.IndexFunc(candidates, func(c homeCandidate) bool {
		return c.getScore(weight/max(fileCount, 1)) <= median+median/underuseDivisor
	})
}
