package ring

import (
	"slices"

	"golang.org/x/sys/unix"
)

// Home space is reserved before a write enters the log, so that a full file system fails that
// write and never destaging. A chunk has space as long as the log or the table has a write to it.

// reserveHomeSpace allocates the table pages and chunks of changes.
func (e *engine) reserveHomeSpace(changes []Change) error {
	e.home.spaceMutex.Lock()
	defer e.home.spaceMutex.Unlock()
	for len(changes) > 0 {
		first, count := changes[0].Block, 1
		for count < min(len(changes), first.countToRegionEnd()) && changes[count].Kind == changes[0].Kind && changes[count].Block == first+BlockNumber(count) {
			count++
		}
		owner, err := e.reserveRegion(first)
		if err == nil && changes[0].Kind == ChangeWrite {
			err = e.reserveChunks(owner, e.home.getChunkStart(first), e.home.getChunkStart(first+BlockNumber(count-1))+e.home.blocksPerChunk)
		}
		if err != nil {
			return err
		}
		changes = changes[count:]
	}
	return nil
}

func (e *engine) reserveRegion(block BlockNumber) (owner *shard, err error) {
	owner = e.home.getShard(block)
	if owner == nil {
		err = e.checkpoints.reserveSpace(e.home.shardCount + 1)
		if err == nil {
			owner, err = e.home.openShard(block.shard(), unix.O_CREAT)
		}
		if err != nil {
			return nil, err
		}
	}
	e.mutex.Lock()
	isReserved := owner.reservedRegions.Test(block.regionInShard())
	e.mutex.Unlock()
	if isReserved {
		return owner, nil
	}
	err = e.allocateRange(owner.table, block.region().firstBlock().tableOffset(), blockSize)
	if err == nil {
		e.mutex.Lock()
		owner.reservedRegions.Set(block.regionInShard())
		e.mutex.Unlock()
	}
	return owner, err
}

// reserveChunks allocates only if it must: on a full XFS, fallocate fails even for a range that has space.
func (e *engine) reserveChunks(owner *shard, first, end BlockNumber) error {
	for start := first; start < end && hasRule(ruleReserveBeforeWrite); start += e.home.blocksPerChunk {
		if !e.hasSpace(owner, start) {
			err := e.allocateRange(owner.data, start.homeOffset(), int64(end-start)*blockSize)
			if err != nil {
				return err
			}
			break
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for ; first < end; first += e.home.blocksPerChunk {
		owner.reservedChunks.Set(e.home.getChunkIndex(first))
	}
	return nil
}

func (e *engine) allocateRange(file deviceFile, offset, length int64) error {
	err := file.allocate(offset, length)
	if err == nil && !e.device.isMapped() {
		e.mutex.Lock()
		e.home.unsyncedReservations = addFile(e.home.unsyncedReservations, file)
		e.mutex.Unlock()
	}
	return err
}

// hasSpace reports whether the chunk that starts at first is certain to have space.
func (e *engine) hasSpace(owner *shard, first BlockNumber) bool {
	e.mutex.Lock()
	isKnown := owner.reservedChunks.Test(e.home.getChunkIndex(first)) ||
		e.isChunkLogged(first, func(logged *entry) bool { return logged.kind() == ChangeWrite })
	isTabled := owner.tabledRegions.Test(first.regionInShard())
	e.mutex.Unlock()
	return isKnown || isTabled && slices.ContainsFunc(e.readChunkVersions(owner, first), func(stored version) bool { return stored.kind == ChangeWrite })
}

// isChunkLogged reports whether the last change in the log of a block of the chunk matches. The caller holds e.mutex.
func (e *engine) isChunkLogged(first BlockNumber, isMatch func(*entry) bool) bool {
	for block := first; block < first+e.home.blocksPerChunk; block++ {
		if p, isFound := e.log.findChange(block); isFound && isMatch(e.log.segments.getEntry(p)) {
			return true
		}
	}
	return false
}

func (e *engine) readChunkVersions(owner *shard, first BlockNumber) []version {
	encoded := make([]byte, e.home.blocksPerChunk*tableEntrySize)
	if owner.table.readAt(encoded, first.tableOffset()) != nil {
		return []version{unknownVersion}
	}
	versions := make([]version, e.home.blocksPerChunk)
	for index := range versions {
		versions[index] = decodeTableEntry(encoded[index*tableEntrySize:], first+BlockNumber(index))
	}
	return versions
}

// punchChunks releases the chunks that a destaged deallocation has emptied.
func (e *engine) punchChunks(first, end BlockNumber) error {
	e.home.spaceMutex.Lock()
	defer e.home.spaceMutex.Unlock()
	owner := e.home.getShard(first)
	for first = e.home.getChunkStart(first); first < end; first += e.home.blocksPerChunk {
		start := first
		for first < end && e.unreserveChunk(owner, first) {
			first += e.home.blocksPerChunk
		}
		if first == start {
			continue
		}
		err := owner.data.punchHole(start.homeOffset(), int64(first-start)*blockSize)
		if err != nil {
			return err
		}
	}
	return nil
}

// unreserveChunk reports whether the chunk has only holes in the table, and no change in the log (rule 9c).
func (e *engine) unreserveChunk(owner *shard, first BlockNumber) bool {
	if slices.ContainsFunc(e.readChunkVersions(owner, first), func(stored version) bool { return stored.kind != ChangeDeallocate }) {
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isChunkLogged(first, func(*entry) bool { return hasRule(rulePunchOnlyIfLast) }) {
		return false
	}
	owner.reservedChunks.Clear(e.home.getChunkIndex(first))
	return true
}
