package store

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store/version1"
)

// isMigrated reports whether the engine alone has every block before end.
func (m *migratingStore) isMigrated(end base.DeviceOffset) bool {
	return end <= BlockNumber(m.nextBlock.Load()).Offset()
}

// readSource is ReadVersions for the source.
func (m *migratingStore) readSource(buffer []byte, first BlockNumber, versions []Change) error {
	states := make([]version1.BlockState, len(versions))
	err := m.source.ReadBlocks(buffer, uint64(first), states)
	for index, state := range states {
		read := &versions[index]
		*read = unwrittenVersion.toChange(first + BlockNumber(index))
		switch state {
		case version1.Corrupt:
			read.Kind, read.Number = ChangeInvalidate, InitialSequence
		case version1.Allocated:
			read.Kind, read.Number = ChangeWrite, InitialSequence
			read.Data, read.Checksum = sliceBlock(buffer, index), ComputeChecksum(sliceBlock(buffer, index))
		}
	}
	return err
}

// ReadVersions reads the source's data even without a buffer, because its checksums are of another kind.
func (m *migratingStore) ReadVersions(buffer []byte, first BlockNumber, versions []Change) error {
	m.sourceMutex.RLock()
	defer m.sourceMutex.RUnlock()
	err := m.engine.ReadVersions(buffer, first, versions)
	isInSource := func(current Change) bool { return current.Number == 0 && !m.isMigrated((current.Block + 1).Offset()) }
	if err != nil || !slices.ContainsFunc(versions, isInSource) {
		return err
	}
	sourceVersions := make([]Change, len(versions))
	err = m.readSource(make([]byte, len(versions)*blockSize), first, sourceVersions)
	for index, read := range sourceVersions {
		if !isInSource(versions[index]) {
			continue
		}
		versions[index], versions[index].Data = read, nil
		if buffer != nil && read.Data != nil {
			versions[index].Data = sliceBlock(buffer, index)
			copy(versions[index].Data, read.Data)
		}
	}
	return err
}

func (m *migratingStore) Read(buffer []byte, offset base.DeviceOffset) error {
	extent := getBufferRange(buffer, offset)
	if validateRange(extent, m.Size()) != nil || m.isMigrated(extent.End) {
		return m.engine.Read(buffer, offset)
	}
	span := getCoveringSpan(extent)
	blocks, versions := make([]byte, (span.end-span.first)*blockSize), make([]Change, span.end-span.first)
	err := m.ReadVersions(blocks, span.first, versions)
	for _, read := range versions {
		if err == nil && read.Kind == ChangeInvalidate {
			err = &ChecksumError{Offset: read.Block.Offset()}
		}
	}
	copy(buffer, blocks[offset%blockSize:])
	return err
}

func (m *migratingStore) TryRead(buffer []byte, offset base.DeviceOffset) bool {
	return m.isMigrated(getBufferRange(buffer, offset).End) && m.engine.TryRead(buffer, offset)
}

// skipSourceHoles returns a block before which, from first on, the source has nothing to migrate.
func (m *migratingStore) skipSourceHoles(first BlockNumber) BlockNumber {
	m.sourceMutex.RLock()
	defer m.sourceMutex.RUnlock()
	if m.source == nil {
		return MaxSize / blockSize
	}
	return BlockNumber(m.source.SkipHoles(max(uint64(first), m.nextBlock.Load())))
}

func (m *migratingStore) AllocationStatus(extent base.DeviceRange) (Allocation, error) {
	return describeAllocation(m, extent, func(first BlockNumber) BlockNumber {
		sourceEnd := m.skipSourceHoles(first) // Blocks move from the source to the engine, so it comes first.
		return min(sourceEnd, m.skipUnchangedRegions(first))
	})
}

func (m *migratingStore) ListChanges(since Sequence, extent base.DeviceRange, visit func(Change) error) error {
	bounds := getCoveringSpan(extent).intersect(blockSpan{end: BlockNumber(m.Size() / blockSize)})
	var sourceRegions []uint32
	for block := m.skipSourceHoles(bounds.first); since < InitialSequence && block < bounds.end; {
		sourceRegions = append(sourceRegions, uint32(block.region()))
		block = m.skipSourceHoles((block.region() + 1).firstBlock())
	}
	candidates := m.findCandidates(since, bounds)
	candidates.wholeRegions.AddMany(sourceRegions)
	return candidates.listChanges(m, since, extent, visit)
}
