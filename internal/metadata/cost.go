package metadata

import (
	"fmt"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
)

// Every server applies every command, again at each restart, and answers nobody
// meanwhile. So the leader estimates the cost of a client's command before it
// proposes it. A command that releases state is never refused: the limits in
// usage.go, and maxProvisionalExtentsPerHost, bound what it can release.

// Cost is the time that a command takes to apply, in units of allocating or freeing one extent.
type Cost int64

const (
	// MaxNewExtentsPerCommand bounds an allocation.
	MaxNewExtentsPerCommand = 4096
	// maxExtentsPerCommit bounds the extents that the ranges of a CommitLayout span.
	maxExtentsPerCommit = 1 << 18
	// maxRenameDepth bounds the ancestors that the move of a directory examines.
	maxRenameDepth = 4096
	// maxProvisionalExtentsPerHost bounds what the fence of a host releases.
	maxProvisionalExtentsPerHost = 16384
	// maxCountedLayouts bounds the clients and layouts that an allocation scans for that limit.
	maxCountedLayouts = 512

	// rowsPerCost rows are scanned in the time of one Cost.
	rowsPerCost = 128
)

// EstimateCost returns the cost of command, or 0 if that is constant. An error
// means that the command must not be proposed. The estimate takes bounded time itself.
func (s *State) EstimateCost(command any) (Cost, error) {
	if estimator, hasCost := command.(costEstimator); hasCost {
		return estimator.estimateCost(s)
	}
	return 0, nil
}

type costEstimator interface {
	estimateCost(s *State) (Cost, error)
}

var _ = []costEstimator{
	AdvanceRollback{}, CreateClones{}, FinishLayerCleanup{}, FinishRollback{}, FreeZeroExtents{}, MakeExtentsPlain{}, PrepareClones{},
	CloseFile{}, CommitLayout{}, Deallocate{}, DeallocateStep{}, FinishTruncation{}, GetLayout{}, LockRange{},
	OpenFile{}, PrepareWrite{}, ReclaimFile{}, RemoveUnit{}, Rename{}, ResizeImage{}, SetAttributes{},
}

func (c GetLayout) estimateCost(s *State) (Cost, error) {
	if c.SkipAllocation {
		return s.estimateStateScan(c.File), nil
	}
	return s.estimateAllocation(c.File, c.Required, c.Mode == base.IOModeReadWrite)
}

func (c PrepareWrite) estimateCost(s *State) (Cost, error) {
	return s.estimateAllocation(c.File, c.Range, !c.SkipAllocation)
}

func (c Deallocate) estimateCost(s *State) (Cost, error) {
	return s.estimateFree(c.File, c.Range), nil
}

func (c DeallocateStep) estimateCost(s *State) (Cost, error) {
	return s.estimateFree(c.File, c.Range), nil
}

func (c ReclaimFile) estimateCost(s *State) (Cost, error) {
	return s.estimateFree(c.File, allBlocks), nil
}

func (c FinishTruncation) estimateCost(s *State) (Cost, error) {
	file, _ := s.files.Get(c.File)
	return s.estimateFree(c.File, rangeFrom(base.FileOffset(file.Size))), nil
}

func (c ResizeImage) estimateCost(s *State) (Cost, error) {
	return s.estimateFree(c.File, rangeFrom(base.FileOffset(c.Size))), nil
}

func (c SetAttributes) estimateCost(s *State) (Cost, error) {
	if c.Attributes.Size == nil {
		return 0, nil
	}
	return s.estimateFree(c.File, rangeFrom(base.FileOffset(*c.Attributes.Size))), nil
}

func (c OpenFile) estimateCost(s *State) (Cost, error) {
	entry, _ := s.entriesByName.Get(c.Directory, c.Name)
	return s.estimateStateScan(max(c.File, entry.File)), nil
}

func (c CloseFile) estimateCost(s *State) (Cost, error) {
	return s.estimateStateScan(c.File), nil
}

func (c LockRange) estimateCost(s *State) (Cost, error) {
	return s.estimateStateScan(c.File), nil
}

func (s *State) estimateStateScan(id base.FileID) Cost {
	return Cost(s.tallies.stateRows.Get(id) / rowsPerCost)
}

func (s *State) estimateAllocation(id base.FileID, r base.FileRange, allocates bool) (Cost, error) {
	file, _ := s.files.Get(id)
	extentCount, newCount := s.countExtents(file, AlignToBlocks(r), allocates)
	if extentCount > MaxExtentsPerGrant || newCount > MaxNewExtentsPerCommand {
		return 0, newTooManyExtentsError(r)
	}
	return Cost(newCount+extentCount/rowsPerCost) + s.estimateStateScan(id), nil
}

func newTooManyExtentsError(r base.FileRange) error {
	return fmt.Errorf("%w: bytes %d to %d need more than %d extents, or %d new ones",
		ErrTooManyExtents, r.Start, r.End, MaxExtentsPerGrant, MaxNewExtentsPerCommand)
}

// countExtents returns how many extents and holes blocks has at least, after its
// holes are allocated if allocates is set, and how many of them are new. It
// stops counting above MaxExtentsPerGrant.
func (s *State) countExtents(file File, blocks base.FileRange, allocates bool) (extentCount, newCount uint64) {
	file = s.withEffectivePlacement(file)
	for extent := range s.scanFile(file, blocks, allocates) {
		count := uint64(1)
		if extent.State == base.NoneData && allocates {
			if file.Placement.Striped {
				count = max(count, extent.Range.Length()/max(file.Placement.ExtentSize, file.getExtentSize(MaxFileSize)))
			}
			newCount += count
		}
		extentCount += count
		if extentCount > MaxExtentsPerGrant {
			break
		}
	}
	return extentCount, newCount
}

func (c CommitLayout) estimateCost(s *State) (Cost, error) {
	var extentCount Cost
	file, _ := s.files.Get(c.File)
	for _, r := range c.Ranges {
		for range s.scanCommitted(file, r) {
			extentCount++
			if extentCount > maxExtentsPerCommit {
				return 0, fmt.Errorf("%w: the commit spans more than %d extents", ErrBadLayout, maxExtentsPerCommit)
			}
		}
	}
	const rangesPerCost = 8
	return Cost(len(c.Ranges))/rangesPerCost + extentCount/rowsPerCost, nil
}

// estimateFree counts at most one step, because the coordinator divides a larger free.
func (s *State) estimateFree(id base.FileID, r base.FileRange) Cost {
	var extentCount Cost
	for range s.committed.scan(id, GetWholeBlocks(r)) {
		extentCount++
		if extentCount == maxExtentsPerStep {
			break
		}
	}
	return extentCount + s.estimateStateScan(id)
}

func (c Rename) estimateCost(s *State) (Cost, error) {
	if source, _ := s.Lookup(c.SourceDirectory, c.SourceName); source.Type != TypeDirectory || c.SourceDirectory == c.TargetDirectory {
		return 0, nil
	}
	var depth Cost
	for directory, _ := s.files.Get(c.TargetDirectory); directory.Parent > RootID; directory, _ = s.files.Get(directory.Parent) {
		depth++
		if depth == maxRenameDepth {
			return 0, fmt.Errorf("%w: directory %d is more than %d levels deep", ErrNameTooLong, c.TargetDirectory, maxRenameDepth)
		}
	}
	const lookupsPerCost = 32
	return depth / lookupsPerCost, nil
}

// estimateCost counts the extents of deleted files, which the command scans and may free.
func (RemoveUnit) estimateCost(s *State) (Cost, error) {
	var extentCount Cost
	for id := range s.deletedFiles.All() {
		if s.layouts.HasGroup(id) {
			continue // Its reclaim may wait for a fence on the unit, and so for this command.
		}
		for range s.committed.rows.Scan(id) {
			extentCount++
			if extentCount > MaxExtentsPerGrant {
				return 0, fmt.Errorf("the unit may be %w by deleted files that are still being freed; repeat the command shortly", ErrInUse)
			}
		}
	}
	return extentCount, nil
}

// mayAddProvisionalExtents reports whether host is below maxProvisionalExtentsPerHost.
// Beyond it, or beyond maxCountedLayouts, its new extents are committed at once, which exposes only zeros (safety rule 11).
func (s *State) mayAddProvisionalExtents(host string) bool {
	if s.provisional.rows.Len() < maxProvisionalExtentsPerHost || !s.enforcesLimits() {
		return true
	}
	var count, scannedCount int64
	isScanTooLong := func() bool {
		scannedCount++
		return scannedCount > maxCountedLayouts && s.GetClusterVersion() >= base.ClusterVersion3
	}
	prefix := ClientIdentity{Host: host}.getOwnerID()
	for id, owner := range s.clientOwners.ScanFrom(prefix) {
		if !strings.HasPrefix(string(id), string(prefix)) {
			break
		}
		if isScanTooLong() {
			return false
		}
		client, _ := s.clients.Get(owner.Confirmed)
		for file := range s.layoutsByKey.Scan(client.Key) {
			if isScanTooLong() {
				return false
			}
			count += s.tallies.provisionalExtents.Get(file)
		}
	}
	return count < maxProvisionalExtentsPerHost
}
