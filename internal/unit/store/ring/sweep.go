package ring

import (
	"errors"
	"sync"
	"time"
)

// pagesPerDepth pages are written back together for each unit of the pacer's depth.
const pagesPerDepth = 8

// sweeper puts durable changes in the table, ahead of destaging, so that a page is written at most about
// once for each pass of the log and not once for each block. It also allocates their home blocks.
type sweeper struct {
	limit stepLimit
	mutex sync.Mutex
	// The sweep in progress advances the cursor swept from start to end. Its pages have every change before reflected.
	start, end, reflected position
	// window is the result of getSweepWindow at its start.
	window position
	// It has applied keys[:appliedCount]. keys is nil between sweeps.
	keys         []sweepKey
	appliedCount int
	// deallocations are those among keys.
	deallocations []*entry
	// claims are those of the changes in page.
	claims      []spaceClaim
	page        [blockSize]byte
	readFailure readFailure
	pacer       pacer
}

// getSweepWindow expects as many pages as the largest recent sweep, and one for each block of the reserve. The caller holds e.mutex.
func (e *engine) getSweepWindow() position {
	return computeSweepWindow(len(e.log.segments.list), e.recentPageCount+int(e.reserve.pendingBytes/blockSize))
}

// isSweepDue is false for a short log, whose sweep is quick and starts only when destaging needs it. The caller holds e.mutex.
func (e *engine) isSweepDue() bool {
	log, segmentCount := &e.log, len(e.log.segments.list)
	return segmentCount > 2*minSegmentCount && log.countSweepMargin() < e.getSweepWindow()+computeFreeTarget(segmentCount) &&
		log.durable-log.swept > position(segmentCount)*slotsPerSegment/4
}

// sweepIfDue wakes the destager once it has swept.
func (e *engine) sweepIfDue() (hasProgress bool, err error) {
	e.mutex.Lock()
	minEnd := e.goal.sweepEnd
	isPartial := minEnd <= e.log.swept && e.isSweepDue()
	if isPartial {
		minEnd = e.log.swept + 1
	}
	e.mutex.Unlock()
	if hasProgress, err = e.runSweep(minEnd, isPartial); hasProgress {
		e.destageRequests.notify()
	}
	return hasProgress, err
}

// sweepTable is runSweep for a complete sweep.
func (e *engine) sweepTable(minEnd position) (hasSwept bool, err error) {
	return e.runSweep(minEnd, false)
}

// runSweep advances swept, unless it has reached minEnd. If the sweep is postponed, the next call continues it. An error fails the store.
func (e *engine) runSweep(minEnd position, isPartial bool) (hasSwept bool, err error) {
	s := &e.sweeper
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cursors, _ := e.getLogSnapshot()
	if err = e.getFailure(); err != nil || cursors.swept >= minEnd {
		return false, err
	}
	if s.keys == nil {
		err = e.beginSweep(isPartial)
	}
	for err == nil && s.appliedCount < len(s.keys) {
		err = e.updateNextPages()
	}
	if err == nil {
		err = e.finishSweep()
	}
	if errors.Is(err, errPostponed) {
		return false, nil
	}
	return err == nil, e.recordFailure(err) // A second sync would not report the error again.
}

// selectBatchSize returns how many pages may be dirty at a time. A sync of the log, or a commit of the file system's journal, can wait for them.
func (e *engine) selectBatchSize() int {
	cursors, segments := e.getLogSnapshot()
	s := &e.sweeper
	pendingFraction := 1 - float64(s.appliedCount)/float64(len(s.keys))
	return pagesPerDepth * s.pacer.selectDepth(cursors.head, e.isReadingDisk(), computeSweepDepth(cursors, len(segments.list), s.window, pendingFraction))
}

func (e *engine) updateNextPages() error {
	select {
	case <-e.stopped:
		return errPostponed
	default:
	}
	s := &e.sweeper
	_, segments := e.getLogSnapshot()
	batch := s.keys[s.appliedCount:]
	batch = batch[:countRegionKeys(batch, e.limitStepSize(&s.limit, e.selectBatchSize()))]
	pageCount, startTime := 0, time.Now()
	defer func() { s.limit.recordStep(pageCount, startTime) }()
	for keys := batch; len(keys) > 0; keys = keys[countRegionKeys(keys, 1):] {
		pageCount++
		if region, owner := keys[0].region(), e.home.getOwner(keys[0].region()); owner.getRecord(region).position > 0 {
			owner.tables[0].startReadahead(region.tableOffset(), blockSize)
		}
	}
	var files []deviceFile
	for len(batch) > 0 {
		tables := e.home.getOwner(batch[0].region()).tables
		files = addFile(addFile(files, tables[0]), tables[1])
		count := countRegionKeys(batch, 1)
		if err := e.updatePage(batch[:count], segments); err != nil {
			return err
		}
		batch, s.appliedCount = batch[count:], s.appliedCount+count
	}
	return e.runOnDiskFiles(files, deviceFile.writeBack)
}

// updatePage applies the changes of one region to its page and to its record in memory.
func (e *engine) updatePage(keys []sweepKey, segments segmentList) error {
	s, region := &e.sweeper, keys[0].region()
	page, owner, address := tablePage(s.page[:]), e.home.getOwner(region), region.getPageAddress()
	defer e.home.lockPage(region).Unlock()
	s.claims = s.claims[:0]
	previous, hasSpace := owner.getRecord(region).position, false
	switch {
	case previous == 0:
		clear(page)
		page.setVersions(0, BlocksPerRegion, unwrittenVersion)
		s.claims = append(s.claims, newRegionClaim(region))
	case owner.tables[0].readAt(page, region.tableOffset()) == nil && address.areSectorsCurrent(page, 0, sectorsPerPage, previous):
		hasSpace = true
	default:
		readPage := func() error { return e.recoverPage(region, page) }
		if err := e.checkReadError(&s.readFailure, readPage(), readPage); err != nil {
			return err
		}
	}
	rooted := previous
	if previous > owner.getRoot(e.home.layout.getGroup(region)).position { // The record is from an interrupted sweep.
		rooted = page.getRootedPosition()
	}
	page.setRootedPosition(rooted)
	page.restoreHoles(0, BlocksPerRegion, owner.getRecord(region))
	var firstWrites blockSet
	for _, key := range keys {
		change := segments.getEntry(s.start + key.distance())
		page.setVersions(change.block().indexInRegion(), int(change.endBlock()-change.block()), change.getVersion())
		if key&reserveClaimFlag != 0 {
			firstWrites.addBlock(change.block().indexInRegion())
			s.claims = append(s.claims, newHomeClaim(change.block()))
		}
	}
	record := page.computeRecord(s.reflected, owner.getRecord(region), Sequence(e.mirroredSequence.Load()))
	for index := range firstWrites {
		firstWrites[index] &= record.allocated[index]
	}
	address.sealSectors(page, allSectors, s.reflected)
	e.exchangeReserve(sumCosts(s.claims))
	err := e.allocateBlocks(region, &firstWrites)
	if err == nil && !hasSpace && e.device.isMapped() { // A store to a hole in a mapping does not give ErrNoSpace.
		err = e.runWithReserve(func() error { return owner.tables.allocatePage(region.tableOffset()) })
	}
	if err == nil {
		err = e.runWithReserve(func() error { return owner.tables.writePage(page, region.tableOffset()) })
	}
	if err != nil {
		return err
	}
	e.writtenBytes.Add(2 * blockSize)

	e.mutex.Lock()
	defer e.mutex.Unlock()
	owner.setRecord(region, record)
	s.readFailure = readFailure{}
	for _, claim := range s.claims {
		e.reserve.pendingBytes -= e.reserve.claims.removeClaim(claim)
	}
	if !record.hasInvalidBlock {
		e.damagedRegions.Remove(uint32(region))
	}
	return nil
}

// finishSweep makes the table and the allocations durable (rules 6b and 9b), and then the directory (rule 6f).
// Only then may a checkpoint have the new roots and the new cursor.
func (e *engine) finishSweep() error {
	s := &e.sweeper
	var files []deviceFile
	var groups []groupNumber
	for _, key := range s.keys {
		if group := e.home.layout.getGroup(key.region()); len(groups) == 0 || groups[len(groups)-1] != group {
			groups = append(groups, group)
			owner := e.home.getOwner(key.region())
			if hasRule(ruleSyncTableFirst) {
				files = addFile(addFile(files, owner.tables[0]), owner.tables[1])
			}
			if hasRule(ruleSyncAllocation) {
				files = addFile(files, owner.data)
			}
		}
	}
	err := e.runOnDiskFiles(files, deviceFile.sync)
	for remaining := groups; len(remaining) > 0 && err == nil; {
		count, startTime := min(len(remaining), e.limitStepSize(&s.limit, e.selectBatchSize())), time.Now()
		err, remaining = e.writeGroups(remaining[:count]), remaining[count:]
		s.limit.recordStep(count, startTime)
	}
	if err == nil && len(groups) > 0 && hasRule(ruleSyncDirectoryFirst) {
		err = e.runOnDiskFiles(e.home.directory[:], deviceFile.sync)
	}
	if err != nil {
		return err
	}
	e.logKeyedFileError(e.recordKeyedBlocks())
	e.checkpoints.mutex.Lock()
	defer e.checkpoints.mutex.Unlock()
	for _, group := range groups {
		owner := e.home.getGroupOwner(group)
		owner.setRoot(group, owner.groups[e.home.layout.getIndexInShard(group)].computeRoot(s.reflected))
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, applied := range s.deallocations {
		applied.isSwept = true
	}
	e.log.swept, e.sweepPlan = s.end, sweepPlan{AllowsPartial: true}
	s.keys, s.deallocations = nil, nil
	return nil
}

func (e *engine) writeGroups(groups []groupNumber) error {
	for _, group := range groups {
		err := e.runWithReserve(func() error {
			if e.device.isMapped() {
				if err := e.home.directory.allocatePage(group.directoryOffset()); err != nil {
					return err
				}
			}
			return e.writeGroup(group, e.sweeper.reflected)
		})
		if err != nil {
			return err
		}
	}
	return e.runOnDiskFiles(e.home.directory[:], deviceFile.writeBack)
}

// runOnDiskFiles is runOnFiles for calls that have no effect on tmpfs.
func (e *engine) runOnDiskFiles(files []deviceFile, call func(deviceFile) error) error {
	if e.device.isMapped() {
		return nil
	}
	return runOnFiles(files, call)
}
