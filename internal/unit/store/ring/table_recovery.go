package ring

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	// verifiedPageCount pages of the table are verified in each maintenanceInterval: 1 TiB in 4.6 hours.
	verifiedPageCount = 64
	// tableVerificationInterval is the shortest time between the starts of two passes.
	tableVerificationInterval = 24 * time.Hour
)

// recoverPage fills page with the current page of region, from either copy or else from the data, and rewrites both copies.
// If some entries stay lost, it fills in unknownVersion, writes nothing, and returns a read error that may be the cause.
// The caller holds the page's mutex.
func (e *engine) recoverPage(region regionNumber, page tablePage) (readError error) {
	return e.recoverPageWithMirror(region, page, nil)
}

func (e *engine) RecoverChecksums(block BlockNumber, mirror *[BlocksPerRegion]Checksum) error {
	if err := cmp.Or(validateBlocks(block, 1, e.options.Size), e.getFailure()); err != nil {
		return err
	}
	e.readers.RLock()
	defer e.readers.RUnlock()
	e.mutex.Lock()
	hasPage := e.home.getShard(block).getRecord(block.region()).position > 0
	e.mutex.Unlock()
	if !hasPage {
		return nil
	}
	defer e.home.lockPage(block.region()).Unlock()
	return e.recoverPageWithMirror(block.region(), make(tablePage, blockSize), (*regionChecksums)(mirror))
}

// recoverPageWithMirror is recoverPage that also tries the checksums of mirror, unless that is nil.
func (e *engine) recoverPageWithMirror(region regionNumber, page tablePage, mirror *regionChecksums) (readError error) {
	owner, address := e.home.getOwner(region), region.getPageAddress()
	e.mutex.Lock()
	record := *owner.getRecord(region)
	e.mutex.Unlock()
	copies := owner.tables.readCopies(e.device, region.tableOffset())[0]
	lost := address.mergeCopies(page, copies.contents, record.position)
	if lost != 0 {
		isRebuilt, dataError := e.rebuildSectors(region, &record, page, lost, mirror)
		if !isRebuilt {
			e.markDamaged(region)
			readError = errors.Join(copies.readError, dataError)
			e.damageLog.Do(func() {
				e.options.Logger.Error("both copies of a page of the store's table are damaged, and so is its data", "offset", region.firstBlock().Offset(), "error", readError)
			})
			return readError
		}
		address.sealSectors(page, lost, record.position)
	}
	writeError := owner.tables.writePage(page, region.tableOffset()) // Even over an intact copy, because the page cache may differ.
	if !bytes.Equal(copies.contents[0], copies.contents[1]) || lost != 0 {
		e.damageLog.Do(func() {
			e.options.Logger.Warn("restored a page of the store's table", "offset", region.firstBlock().Offset(), "error", errors.Join(copies.readError, writeError))
		})
	}
	return nil
}

// rebuildSectors fills the lost sectors of page. The record says which blocks are holes. The checksums of the others are
// taken from the log or computed from the data, and count only if they have the record's digest (rule 7e). One damaged
// block gets its checksum from the record's parity, so that it alone is corrupt, and a mirror can prove its copy.
// Otherwise only the recent blocks may be rebuilt. Change numbers cannot be, so each block gets the record's bound.
func (e *engine) rebuildSectors(region regionNumber, record *regionRecord, page tablePage, lost sectorSet, mirror *regionChecksums) (isRebuilt bool, readError error) {
	checksums, changed := e.findLoggedChecksums(region, record.position)
	var unknown blockSet
	for index := range BlocksPerRegion {
		switch {
		case !record.allocated.hasBlock(index):
			checksums[index] = 0
		case checksums[index] != 0:
		case lost.hasSector(index/tableEntriesPerSector) || changed.hasBlock(index): // An interrupted sweep may have replaced the entry.
			unknown.addBlock(index)
		default:
			checksums[index] = page.getVersion(index).checksum
		}
	}
	candidates, readError := e.computeHomeChecksums(region, &unknown, checksums)
	if len(candidates) == 2 {
		candidates = append(candidates, e.mixLikeKeyedFile(region, candidates[0], *candidates[1]))
		if mirror != nil {
			candidates = append(candidates, mixLikeMirror(*candidates[0], candidates[1], mirror))
		}
	}
	selectCandidate := func(isProven func(*candidateChecksums) bool) bool {
		index := slices.IndexFunc(candidates, isProven)
		if index >= 0 {
			checksums = &candidates[index].regionChecksums
		}
		return index >= 0
	}
	isRebuilt = readError == nil && selectCandidate(func(c *candidateChecksums) bool {
		return c.computeDigest() == record.digest || !hasRule(ruleVerifyRebuiltPage)
	})
	if !isRebuilt && (selectCandidate(func(c *candidateChecksums) bool { return c.correctOne(record.checksumSummary, &unknown) }) ||
		selectCandidate(func(c *candidateChecksums) bool { return c.mixFunctions(record, &unknown, candidates) }) ||
		mirror != nil && selectCandidate(func(c *candidateChecksums) bool {
			return c.correctFromMirror(c.key, record, &unknown, mirror, maxTrialCount)
		})) {
		isRebuilt = true
		e.markDamaged(region)
	}
	areRecentProven := !isRebuilt && selectCandidate(func(c *candidateChecksums) bool { return c.proveRecent(&record.recent, unknown) })
	for index := range BlocksPerRegion {
		switch {
		case !lost.hasSector(index / tableEntriesPerSector):
		case !record.allocated.hasBlock(index):
			page.setVersions(index, 1, version{ChangeDeallocate, 0, record.getNumberBound(index)})
		case isRebuilt, areRecentProven && record.recent.blocks.hasBlock(index):
			page.setVersions(index, 1, version{ChangeWrite, checksums[index], record.getNumberBound(index)})
		default:
			page.setVersions(index, 1, unknownVersion)
		}
	}
	return isRebuilt, readError
}

// findLoggedChecksums returns the checksum that each block of region had at position reflected, or 0 if the log does
// not tell. The data of that version is then at home (rule 5c). changed has the blocks that have changed since.
func (e *engine) findLoggedChecksums(region regionNumber, reflected position) (checksums *regionChecksums, changed blockSet) {
	checksums = new(regionChecksums)
	e.mutex.Lock()
	for index := range BlocksPerRegion {
		if p, isLogged := e.log.findChange(region.firstBlock() + BlockNumber(index)); isLogged && p >= reflected {
			changed.addBlock(index)
		} else if isLogged {
			checksums[index] = e.log.segments.getEntry(p).checksum
		}
	}
	p, tail := e.log.head, e.log.tail
	e.mutex.Unlock()
	// The scan runs backwards, so that destaging can free only what it has not reached.
	for pending := changed; pending != (blockSet{}) && p > tail; {
		e.mutex.Lock()
		tail = e.log.tail
		for start := max(tail, (p - 1).segmentStart()); p > start; p-- {
			logged := e.log.segments.getEntry(p - 1)
			index := logged.block().indexInRegion()
			switch {
			case !logged.isChange() || logged.block().region() != region || logged.kind() == ChangeDeallocate || !pending.hasBlock(index):
			case p > reflected:
				checksums[index] = logged.previousChecksum
			default:
				checksums[index] = logged.checksum
				pending.removeBlock(index)
			}
		}
		e.mutex.Unlock()
	}
	return checksums, changed
}

// computeHomeChecksums returns known with the checksums of the selected blocks of region, once for each function that the store has used.
func (e *engine) computeHomeChecksums(region regionNumber, selected *blockSet, known *regionChecksums) (candidates []*candidateChecksums, err error) {
	buffer := newAlignedBuffer(regionSize)
	var reads []transfer
	for first, count := range selected.listRuns() {
		offset := (region.firstBlock() + BlockNumber(first)).homeOffset()
		reads = append(reads, transfer{file: e.home.getOwner(region).data, offset: offset, buffer: buffer[first*blockSize:][:count*blockSize]})
	}
	err = getFirstError(readWithRetry(e.device, reads))
	for _, key := range e.options.Hasher.ListKeys() {
		candidate := &candidateChecksums{*known, key}
		for index := range BlocksPerRegion {
			if selected.hasBlock(index) {
				candidate.regionChecksums[index] = ComputeBlockChecksum(key, sliceBlock(buffer, index))
			}
		}
		candidates = append(candidates, candidate)
	}
	return candidates, err
}

func (e *engine) markDamaged(region regionNumber) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.damagedRegions.Add(uint32(region))
}

func (e *engine) ListDamagedRanges() (ranges []base.DeviceRange) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, region := range e.damagedRegions.ToArray() {
		ranges = append(ranges, base.NewRange(regionNumber(region).firstBlock().Offset(), regionSize))
	}
	return ranges
}

// tableVerifier walks over the table. Reads use only its first copy, through the page cache, so nothing else finds damage to the second.
type tableVerifier struct {
	next      BlockNumber
	passStart time.Time
}

// verifyNextPages reads both copies of a few pages from the disk, and restores those that are not current.
func (e *engine) verifyNextPages(verifier *tableVerifier) {
	verifier.next = e.skipUnchangedRegions(verifier.next)
	if uint64(verifier.next) >= e.options.Size/blockSize {
		if time.Since(verifier.passStart) >= tableVerificationInterval {
			*verifier = tableVerifier{passStart: time.Now()}
		}
		return
	}
	owner := e.home.getShard(verifier.next)
	var regions []regionNumber
	var offsets []int64
	var positions []position
	e.mutex.Lock()
	index, isFound := verifier.next.region().indexInShard(), true
	for count := 0; isFound && count < verifiedPageCount; count++ {
		region := owner.number.firstRegion() + regionNumber(index)
		if reflected := owner.getRecord(region).position; reflected > 0 {
			regions, offsets, positions = append(regions, region), append(offsets, region.tableOffset()), append(positions, reflected)
		}
		verifier.next = (region + 1).firstBlock()
		index, isFound = owner.changedRegions.NextSet(index + 1)
	}
	e.mutex.Unlock()
	for index, copies := range owner.tables.readCopies(e.device, offsets...) {
		address := regions[index].getPageAddress()
		if !address.areSectorsCurrent(copies.contents[0], 0, sectorsPerPage, positions[index]) || !address.areSectorsCurrent(copies.contents[1], 0, sectorsPerPage, positions[index]) {
			mutex := e.home.lockPage(regions[index])
			_ = e.recoverPage(regions[index], make(tablePage, blockSize)) // It logs what it cannot recover.
			mutex.Unlock()
		}
	}
}
