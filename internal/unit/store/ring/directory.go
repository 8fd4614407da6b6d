package ring

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// directoryBatchSize pages of the directory are read at a time.
const directoryBatchSize = 1024

// directoryLoader reads the directory at Open.
type directoryLoader struct {
	*engine
	mode        recoveryMode
	maxPosition position
	hasRepairs  bool
}

// loadShard fills the records of owner. Without a checkpoint it reads every page, and takes what is intact.
func (l *directoryLoader) loadShard(owner *shard) error {
	var groups []groupNumber
	firstGroup, groupSize := l.home.layout.getGroup(owner.number.firstRegion()), l.home.layout.getGroupSize()
	for index := range (int(owner.number.countRegions(l.options.Size)) + groupSize - 1) / groupSize {
		if l.mode == recoverWithoutCheckpoint || index < len(owner.roots) && owner.roots[index].position > 0 {
			groups = append(groups, firstGroup+groupNumber(index))
		}
	}
	for batch := range slices.Chunk(groups, directoryBatchSize) {
		offsets := make([]int64, len(batch))
		for index, group := range batch {
			offsets[index] = group.directoryOffset()
		}
		for index, copies := range l.home.directory.readCopies(l.device, offsets...) {
			if err := l.loadGroup(owner, batch[index], copies); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *directoryLoader) loadGroup(owner *shard, group groupNumber, copies pageCopies) error {
	page, layout := make([]byte, blockSize), l.home.layout
	var root groupRoot
	if l.mode != recoverWithoutCheckpoint {
		root = owner.getRoot(group)
	}
	lost := layout.getPageAddress(group).mergeCopies(page, copies.contents, root.position)
	records := layout.decodeRecords(page)
	reflected := root.position
	for index := range records {
		reflected = max(reflected, records[index].position)
	}
	l.maxPosition = max(l.maxPosition, reflected)
	isComplete := true
	switch {
	case reflected == 0:
		return nil
	case l.mode == recoverWithoutCheckpoint:
		root = records.computeRoot(reflected)
		owner.setRoot(group, root)
	case lost != 0:
		if err := syncFiles(owner.tables[:]); err != nil { // No record may be durable before its page (rule 6b).
			return err
		}
		var readError error
		isComplete, readError = l.rebuildRecords(owner, group, records, lost, root)
		if readError = errors.Join(copies.readError, readError); !isComplete && readError != nil && l.mode == recoverExactly {
			return fmt.Errorf("%w: page %d of the directory cannot be read: %w", ErrLogCorrupt, group, readError)
		}
	}
	owner.groups[layout.getIndexInShard(group)] = records
	for index := range records {
		if region := layout.getFirstRegion(group) + regionNumber(index); records[index].position > 0 {
			owner.changedRegions.Set(region.indexInShard())
			if records[index].hasInvalidBlock {
				l.damagedRegions.Add(uint32(region))
			}
		}
	}
	if !isComplete {
		l.sweepPlan = sweepPlan{} // A lost record does not tell which changes its page has.
		l.options.Logger.Error("both copies of a page of the store's directory are damaged, and so is its table", "offset", layout.getFirstRegion(group).firstBlock().Offset())
	} else if lost != 0 || l.mode == recoverWithoutCheckpoint || !bytes.Equal(copies.contents[0], copies.contents[1]) {
		l.hasRepairs = true
		if err := l.writeGroup(group, root.position); err != nil {
			l.options.Logger.Warn("cannot restore a page of the store's directory", "page", group, "error", err)
		}
	}
	return nil
}

// rebuildRecords computes the records in the lost sectors from the table. They count only if they have the root's digest (rule 7f).
// For a page that an interrupted sweep has written, that digest has the page's rooted position.
func (l *directoryLoader) rebuildRecords(owner *shard, group groupNumber, records groupRecords, lost sectorSet, root groupRoot) (isRebuilt bool, readError error) {
	page, maxNumber := make(tablePage, blockSize), l.durableHead.Sequence+1 // A copy can have the number after the head.
	layout := l.home.layout
	regionCount := int(min(int64(len(records)), owner.number.countRegions(l.options.Size)-int64(layout.getFirstRegion(group).indexInShard())))
	rooted := slices.Clone(records)
	for index := range regionCount {
		region, isLost := layout.getFirstRegion(group)+regionNumber(index), lost.hasSector(index/layout.recordsPerSector)
		if !isLost && records[index].position <= root.position {
			continue
		}
		copies, address := owner.tables.readCopies(l.device, region.tableOffset())[0], region.getPageAddress()
		readError = errors.Join(readError, copies.readError)
		address.mergeCopies(page, copies.contents, 0)
		reflected := address.getSectorPosition(page, 0)
		for sector := range sectorsPerPage {
			reflected = min(reflected, address.getSectorPosition(page, sector))
		}
		if isLost && reflected > 0 {
			records[index] = page.computeRecord(reflected, new(newLostRecord(reflected, maxNumber)), 0)
		}
		if rooted[index].position = records[index].position; records[index].position > root.position {
			rooted[index].position = page.getRootedPosition()
		}
	}
	if rooted.computeRoot(root.position) == root || !hasRule(ruleVerifyRebuiltRecords) {
		return true, nil
	}
	for index := range regionCount {
		if lost.hasSector(index / layout.recordsPerSector) {
			records[index] = newLostRecord(root.position, maxNumber)
		}
	}
	return false, readError
}

// writeGroup writes both copies of a page of the directory. Only the sweep and Open call it.
func (e *engine) writeGroup(group groupNumber, reflected position) error {
	page, layout := make([]byte, blockSize), e.home.layout
	layout.encodeRecords(page, e.home.getGroupOwner(group).groups[layout.getIndexInShard(group)])
	layout.getPageAddress(group).sealSectors(page, allSectors, reflected)
	e.writtenBytes.Add(2 * blockSize)
	return e.home.directory.writePage(page, group.directoryOffset())
}
