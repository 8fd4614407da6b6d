package ring

import (
	"slices"
	"sync"
)

// sweepPartSize is the number of changes that one goroutine of a sweep takes at a time.
const sweepPartSize = 16384

// sweeper puts durable changes in the table, far ahead of destaging, so that each
// page is written once for each pass of the log and not once for each block.
type sweeper struct {
	mutex sync.Mutex
	keys  []sweepKey
}

// sweepKey is a region and the distance of a change from the start of the sweep. It sorts by page, and then by age.
type sweepKey uint64

func (k sweepKey) region() regionNumber { return regionNumber(k >> 32) }
func (k sweepKey) distance() position   { return position(uint32(k)) }

// countRegionKeys returns the length of the shortest prefix of keys that has minCount keys, or all, and splits no region.
func countRegionKeys(keys []sweepKey, minCount int) int {
	count := min(minCount, len(keys))
	for count < len(keys) && keys[count].region() == keys[count-1].region() {
		count++
	}
	return count
}

func (e *engine) runSweeper() {
	for {
		select {
		case <-e.stopped:
			return
		case <-e.sweepRequests:
			if cursors, segments := e.getLogSnapshot(); isSweepDue(cursors, len(segments.list)) {
				_ = e.recordFailure(e.sweepTable(cursors.swept)) // Every later call returns it.
			}
		}
	}
}

// isSweepDue reports whether destaging would soon wait for a sweep that has most of the log to do.
func isSweepDue(cursors logCursors, segmentCount int) bool {
	return segmentCount > 8*minSegmentCount && 8*(cursors.swept-cursors.tail) < cursors.durable-cursors.tail
}

// sweepTable advances swept to the last durable change, unless another sweep has advanced it from start.
func (e *engine) sweepTable(start position) error {
	s := &e.sweeper
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := e.getFailure(); err != nil {
		return err
	}
	cursors, segments := e.getLogSnapshot()
	end := cursors.durable // Rule 5a.
	if !hasRule(ruleDestageOnlyDurable) {
		end = cursors.head
	}
	if cursors.swept != start || end == start {
		return nil
	}
	e.waitForReaders()

	s.keys = s.keys[:0]
	e.forEachSegmentLocked(start, end, func(partStart, partEnd position) {
		for p, change := range segments.listChanges(partStart, partEnd) {
			if !change.isSuperseded(p, end) {
				s.keys = append(s.keys, sweepKey(change.block().region())<<32|sweepKey(p-start))
			}
		}
	})
	slices.Sort(s.keys)
	var parts [][]sweepKey
	for keys := s.keys; len(keys) > 0; {
		count := countRegionKeys(keys, sweepPartSize)
		parts, keys = append(parts, keys[:count]), keys[count:]
	}
	err := runInParallel(len(parts), func(index int) error { return e.updatePages(parts[index], segments, start) })
	if err == nil {
		err = e.finishSweep(s.keys, end)
	}
	return e.recordFailure(err) // A second sync would not report the error again.
}

// updatePages writes the changes of keys to the table. Only the sweep changes tabledRegions, so it reads them without e.mutex.
func (e *engine) updatePages(keys []sweepKey, segments segmentList, start position) error {
	page := make([]byte, blockSize)
	for len(keys) > 0 {
		count, regionStart := countRegionKeys(keys, 1), keys[0].region().firstBlock()
		owner := e.home.getShard(regionStart)
		getSpan := func(first, end BlockNumber) []byte {
			return page[(first-regionStart)*tableEntrySize : (end-regionStart)*tableEntrySize]
		}
		fillSpan := func(first, end BlockNumber, stored version) {
			for block := first; block < end; block++ {
				encodeTableEntry(getSpan(block, block+1), block, stored)
			}
		}
		first, end := regionStart+BlocksPerRegion, regionStart
		for _, key := range keys[:count] {
			change := segments.getEntry(start + key.distance())
			first, end = min(first, change.block()), max(end, change.endBlock())
		}
		if !owner.tabledRegions.Test(regionStart.regionInShard()) {
			first, end = regionStart, regionStart+BlocksPerRegion
			fillSpan(first, end, unwrittenVersion)
		} else if owner.table.readAt(getSpan(first, end), first.tableOffset()) != nil {
			first, end = regionStart, regionStart+BlocksPerRegion // Writing the whole page replaces a bad sector.
			fillSpan(first, end, unknownVersion)
		}
		for _, key := range keys[:count] {
			change := segments.getEntry(start + key.distance())
			fillSpan(change.block(), change.endBlock(), change.getVersion())
		}
		err := owner.table.writeAt(getSpan(first, end), first.tableOffset())
		if err != nil {
			return err
		}
		e.writtenBytes.Add(blockSize)
		keys = keys[count:]
	}
	return nil
}

// finishSweep syncs the table before any checkpoint can call it swept (rule 6b).
func (e *engine) finishSweep(keys []sweepKey, end position) error {
	var tables []deviceFile
	var newRegions []regionNumber
	for ; len(keys) > 0; keys = keys[countRegionKeys(keys, 1):] {
		block := keys[0].region().firstBlock()
		owner := e.home.getShard(block)
		if hasRule(ruleSyncTableFirst) && !e.device.isMapped() {
			tables = addFile(tables, owner.table)
		}
		if !owner.tabledRegions.Test(block.regionInShard()) {
			newRegions = append(newRegions, block.region())
		}
	}
	err := syncFiles(tables)
	if err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, region := range newRegions {
		e.home.getShard(region.firstBlock()).tabledRegions.Set(region.firstBlock().regionInShard())
	}
	e.log.swept = end
	return nil
}
