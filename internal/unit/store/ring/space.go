package ring

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A first write needs space at home, which the sweep allocates later, block by block and in address order. Until then the
// file "reserve" holds that space, so that a full file system fails the write and never the sweep or destaging (rule 9a).
const (
	reserveFileName = "reserve"
	// newRegionCost covers both copies of a page of the table, and of one of the directory.
	newRegionCost = 4 * blockSize
	// The reserve exceeds what is owed by minReserveSlack and a part in reserveSlackDivisor, for the file system's own metadata.
	minReserveSlack     = 1 << 20
	reserveSlackDivisor = 64
	// The reserve grows by an eighth, within these bounds.
	minReserveStep, maxReserveStep = 4 << 20, 64 << 20
	// First writes leave exchangeMargin free, and so do sweeps, which give their reserve back in smaller
	// steps. So no other store on the file system takes that space before the sweep has allocated it.
	exchangeMargin = 4 << 20
)

type spaceReserve struct {
	file deviceFile
	// isExhausted is set while the sweep or destaging has no space even without the reserve.
	isExhausted atomic.Bool

	// mutex serializes changes of the file's size.
	mutex sync.Mutex
	// hasGrown says that the file has grown since its last sync.
	hasGrown bool

	// engine.mutex guards the fields below. A change of size needs mutex too.
	size int64
	// pendingBytes is the cost of the changes that the sweep has not applied.
	pendingBytes int64
	claims       clusterClaims
}

// computeNeededSize returns the size that the reserve must have before changes that cost addedBytes.
func (r *spaceReserve) computeNeededSize(addedBytes int64) int64 {
	pendingBytes := r.pendingBytes + addedBytes
	return (pendingBytes + pendingBytes/reserveSlackDivisor + minReserveSlack) &^ (blockSize - 1)
}

// computeUncoveredCost returns the cost of changes, or 0 if the reserve covers it. The caller holds e.mutex.
func (e *engine) computeUncoveredCost(changes []Change) (cost int64) {
	if e.reserve.computeNeededSize(int64(len(changes))*(blockSize+newRegionCost)*e.reserve.claims.blocksPerCluster) <= e.reserve.size || !hasRule(ruleReserveBeforeWrite) {
		return 0
	}
	var deallocations []deallocation
	claims := make([]spaceClaim, 0, 2*MaxWriterChanges)
	for index := range changes {
		change := &changes[index]
		if !e.home.getShard(change.Block).changedRegions.Test(change.Block.region().indexInShard()) && (index == 0 || changes[index-1].Block.region() != change.Block.region()) {
			claims = append(claims, newRegionClaim(change.Block.region()))
		}
		if change.Kind == ChangeDeallocate {
			deallocations = append(deallocations, deallocation{first: change.Block, end: change.Block + BlockNumber(change.BlockCount)})
		} else if _, isFreed := findDeallocation(deallocations, change.Block); isFreed || !e.isAllocated(change.Block) {
			claims = append(claims, newHomeClaim(change.Block))
		}
	}
	if cost = e.reserve.claims.computeCost(claims); e.reserve.computeNeededSize(cost) <= e.reserve.size {
		return 0
	}
	return cost
}

// isAllocated reports whether block is not a hole. Such a block has space at home or in the reserve. The caller holds e.mutex.
func (e *engine) isAllocated(block BlockNumber) bool {
	if p, isLogged := e.log.findChange(block); isLogged {
		return e.log.segments.getEntry(p).kind() != ChangeDeallocate
	}
	return e.home.getShard(block).getRecord(block.region()).allocated.hasBlock(block.indexInRegion())
}

// chargeChange adds the cost of a change that the sweep has not applied. The caller holds e.mutex.
func (e *engine) chargeChange(logged *entry) {
	region, changedRegions := logged.block().region(), &e.home.getShard(logged.block()).changedRegions
	if !changedRegions.Test(region.indexInShard()) {
		changedRegions.Set(region.indexInShard())
		e.reserve.pendingBytes += e.reserve.claims.addClaim(newRegionClaim(region))
	}
	if logged.isFirstWrite() {
		e.reserve.pendingBytes += e.reserve.claims.addClaim(newHomeClaim(logged.block()))
	}
}

// createShards creates the files that changes need.
func (e *engine) createShards(changes []Change) error {
	for index := range changes {
		if block := changes[index].Block; e.home.getShard(block) == nil {
			if err := e.createShard(block.shard()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *engine) createShard(number shardNumber) error {
	e.home.creationMutex.Lock()
	defer e.home.creationMutex.Unlock()
	if e.home.shards[number].Load() != nil {
		return nil
	}
	err := e.checkpoints.reserveSpace(e.home.shardCount + 1)
	if err == nil {
		_, err = e.home.openShard(number, unix.O_CREAT)
	}
	return err
}

// growReserve makes the reserve cover addedBytes more than is owed. If there is space, it covers the next writes too.
// It leaves exchangeMargin free, unless the store then takes at most priorUsedBytes.
func (e *engine) growReserve(addedBytes int64, priorUsedBytes uint64) error {
	r := &e.reserve
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e.mutex.Lock()
	neededSize := r.computeNeededSize(addedBytes)
	e.mutex.Unlock()
	if neededSize <= r.size {
		return nil
	}
	maxSize := r.size + int64(e.device.measureAvailableBytes()) - exchangeMargin
	if ampleSize := neededSize + min(max(neededSize/8, minReserveStep), maxReserveStep)&^(blockSize-1); ampleSize <= maxSize && e.resizeReserve(ampleSize) == nil {
		return nil
	}
	if neededSize > maxSize {
		if usedBytes, _ := e.measureSpace(); usedBytes+uint64(neededSize-r.size) > priorUsedBytes {
			return fmt.Errorf("a first write must leave %d MiB of the file system free: %w", exchangeMargin>>20, ErrNoSpace)
		}
	}
	return e.resizeReserve(neededSize)
}

// restoreReserve makes the reserve cover what is owed, if there is space. First writes report a full file system.
func (e *engine) restoreReserve() {
	r := &e.reserve
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e.mutex.Lock()
	neededSize := r.computeNeededSize(0)
	e.mutex.Unlock()
	_ = e.resizeReserve(max(neededSize, r.size))
}

// resizeReserve leaves the size as it is if the reserve cannot grow. The caller holds reserve.mutex.
func (e *engine) resizeReserve(size int64) (err error) {
	r := &e.reserve
	if size > r.size {
		if err = r.file.allocate(r.size, size-r.size); err != nil {
			e.logReleaseError(r.file.truncate(r.size)) // A failed call may have allocated a part.
			return err
		}
		r.hasGrown = true
	}
	e.mutex.Lock()
	previousSize := r.size
	r.size = size
	e.mutex.Unlock()
	if size < previousSize {
		err = r.file.truncate(size)
	}
	return err
}

// trimReserve gives back what the reserve has beyond addedBytes more than is owed. The caller holds reserve.mutex.
func (e *engine) trimReserve(addedBytes int64) {
	r := &e.reserve
	e.mutex.Lock()
	size := r.size
	// Lowered before the file shrinks, so that no Append relies on the difference.
	r.size = min(size, max(0, r.computeNeededSize(addedBytes)))
	e.mutex.Unlock()
	if r.size < size {
		e.logReleaseError(r.file.truncate(r.size))
	}
}

// exchangeReserve gives back the space of settledBytes, which the sweep is about to allocate, if that would take from exchangeMargin.
func (e *engine) exchangeReserve(settledBytes int64) {
	if settledBytes == 0 || int64(e.device.measureAvailableBytes()) >= exchangeMargin+settledBytes {
		return
	}
	r := &e.reserve
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e.mutex.Lock()
	isGivenBack := r.size <= r.computeNeededSize(-settledBytes)
	e.mutex.Unlock()
	if !isGivenBack {
		e.trimReserve(-max(settledBytes, regionSize))
	}
}

// maintainReserve syncs a reserve that is growing, and otherwise trims it or restores its slack.
func (e *engine) maintainReserve() error {
	r := &e.reserve
	r.mutex.Lock()
	hasGrown, keptBytes := r.hasGrown, int64(0)
	if r.hasGrown = false; hasGrown {
		keptBytes = maxReserveStep
	}
	e.trimReserve(keptBytes)
	r.mutex.Unlock()
	e.restoreReserve()
	if !hasGrown {
		return nil
	}
	return r.file.sync()
}

// runWithReserve repeats action with more and more of the reserve given back, as long as it finds the file system full.
// If another program takes that space, or the file system needs new space for each write, the result is errPostponed.
func (e *engine) runWithReserve(action func() error) error {
	r, err := &e.reserve, action()
	if errors.Is(err, ErrNoSpace) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
	}
	for step := int64(regionSize); errors.Is(err, ErrNoSpace) && r.size > 0; step *= 2 {
		// A file system may reuse freed space only once that is durable.
		if err = errors.Join(e.resizeReserve(max(0, r.size-step)), r.file.sync()); err == nil {
			err = action()
		}
	}
	r.isExhausted.Store(errors.Is(err, ErrNoSpace))
	if !errors.Is(err, ErrNoSpace) {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.spaceFreed.Broadcast()
	return fmt.Errorf("%w: %w", errPostponed, err)
}

// allocateBlocks gives space at home to the selected blocks of region.
func (e *engine) allocateBlocks(region regionNumber, selected *blockSet) error {
	e.home.allocationMutex.Lock()
	defer e.home.allocationMutex.Unlock()
	for first, count := range selected.listRuns() {
		err := e.runWithReserve(func() error {
			return e.home.getOwner(region).data.allocate((region.firstBlock() + BlockNumber(first)).homeOffset(), int64(count)*blockSize)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// punchBlocks releases the blocks of a destaged deallocation that have no later change (rule 9c).
func (e *engine) punchBlocks(destaged deallocation) error {
	e.home.allocationMutex.Lock()
	defer e.home.allocationMutex.Unlock()
	var freed blockSet
	e.mutex.Lock()
	for block := destaged.first; block < destaged.end; block++ {
		if _, isLogged := e.log.findChange(block); !isLogged && !e.isAllocated(block) || !hasRule(rulePunchOnlyIfLast) {
			freed.addBlock(block.indexInRegion())
		}
	}
	e.mutex.Unlock()
	regionStart := destaged.first.region().firstBlock()
	for first, count := range freed.listRuns() {
		err := e.home.getShard(regionStart).data.punchHole((regionStart + BlockNumber(first)).homeOffset(), int64(count)*blockSize)
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreAllocations allocates again what a sparse copy of the store's files has left out: unwritten space, and blocks of zeros.
// It allocates only then, because on a full XFS fallocate fails even for a range that has space.
func (e *engine) restoreAllocations() error {
	reserveSize, reserveBytes := e.reserve.file.measureSize()
	_, logBytes := e.logFile.measureSize()
	isLogSparse := logBytes < uint64(len(e.log.segments.list))*segmentStride
	if reserveBytes >= uint64(reserveSize) && !isLogSparse {
		e.reserve.size = reserveSize
		return nil
	}
	for owner := range e.home.listShards() {
		for index := range owner.changedRegions.EachSet() {
			region := owner.number.firstRegion() + regionNumber(index)
			for first, count := range owner.getRecord(region).allocated.listRuns() {
				// Destaging copes with a block that has no space.
				_ = owner.data.allocate((region.firstBlock() + BlockNumber(first)).homeOffset(), int64(count)*blockSize)
			}
		}
	}
	for index := 0; index < len(e.log.segments.list) && isLogSparse; index++ {
		if err := e.logFile.allocate(e.log.segments.list[index].number.offset(), segmentStride); err != nil {
			return fmt.Errorf("allocate the holes that a copy has left in the log of %d MiB: %w", len(e.log.segments.list)*segmentStride>>20, err)
		}
	}
	return errors.Join(syncFiles(append(e.home.listFiles(), e.logFile)), e.reserve.file.truncate(0))
}
