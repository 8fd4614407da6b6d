package ring

import (
	"math/rand/v2"
	"slices"
)

// damageable is what a FaultInjector needs from the store that Open returns.
type damageable interface {
	sealPrefix() logPrefix
	loseSuffix(prefixes []logPrefix, random *rand.Rand) error
	corruptBlock(BlockNumber) error
}

// logPrefix is a state that a power loss can leave.
type logPrefix struct {
	end  position
	head Head
}

func (e *engine) sealPrefix() logPrefix {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.sealFrame(frameEndsRecord)
	return logPrefix{e.log.sealed, e.sealedHead}
}

// loseSuffix fails the store, and leaves a checkpoint that ends the log at one of prefixes: in half of all cases, the shortest.
// It cannot lose what the sweep or destaging has relied on.
func (e *engine) loseSuffix(prefixes []logPrefix, random *rand.Rand) error {
	_, err := Sync(e)
	e.destager.mutex.Lock()
	defer e.destager.mutex.Unlock()
	e.sweeper.mutex.Lock()
	defer e.sweeper.mutex.Unlock()
	e.checkpoints.mutex.Lock()
	defer e.checkpoints.mutex.Unlock()
	last := checkpoint{checkpointHeader: e.checkpoints.last}
	e.mutex.Lock()
	e.describeState(&last)
	segments := e.log.segments
	e.failure = errPowerCut
	e.mutex.Unlock()

	prefixes = slices.DeleteFunc(prefixes, func(prefix logPrefix) bool { return prefix.end < max(last.Swept, e.destager.lastDurable) })
	if err != nil || len(prefixes) == 0 {
		return err
	}
	kept := prefixes[random.IntN(2)*random.IntN(len(prefixes))]
	for start := kept.end.segmentStart(); start < last.Durable && err == nil; start += slotsPerSegment {
		err = e.logFile.writeAt(zeroBlock[:], segments.getOffset(start)+segmentSize) // The summary.
	}
	if err != nil {
		return err
	}
	last.Generation, last.Incarnation, last.Durable, last.DurableHead = last.Generation+1, last.Incarnation+1, kept.end, kept.head
	return e.checkpoints.writeCopies(last.encode(nil))
}

// CorruptBlock flips one stored bit of an allocated block of a store that Open returned.
func CorruptBlock(store Store, block BlockNumber) error {
	return store.(damageable).corruptBlock(block)
}

// corruptBlock flips a bit of each copy of the current version of an allocated block.
func (e *engine) corruptBlock(block BlockNumber) error {
	_, err := Sync(e)
	if err != nil {
		return err
	}
	e.destager.mutex.Lock()
	defer e.destager.mutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	stored := []transfer{{file: e.home.getShard(block).data, offset: block.homeOffset(), buffer: newAlignedBuffer(blockSize)}}
	p, isLogged := e.log.findChange(block)
	if isLogged {
		stored[0].file, stored[0].offset = e.logFile, e.log.segments.getOffset(p)
	}
	e.device.readBatch(stored)
	if stored[0].err != nil {
		return stored[0].err
	}
	stored[0].buffer[blockSize/2] ^= 1
	if isLogged {
		copy(e.getSlotMemory(p), stored[0].buffer)
	}
	e.device.writeBatch(stored)
	return stored[0].err
}
