package ring

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

// checkpointer writes the two copies of the checkpoint.
type checkpointer struct {
	// files has the older copy first. Only Open changes their order.
	files [2]deviceFile

	mutex  sync.Mutex
	last   checkpointHeader
	buffer []byte
}

// loadNewest returns the newer intact copy.
func (c *checkpointer) loadNewest() (checkpoint, error) {
	var copies [2]checkpoint
	var readErrors error
	for index, file := range c.files {
		size, _ := file.measureSize()
		encoded := make([]byte, min(size, computeCheckpointCapacity(MaxSize/homeFileSize)))
		readErrors = errors.Join(readErrors, file.readAt(encoded, 0))
		var err error
		if copies[index], err = decodeCheckpoint(encoded); err != nil {
			return checkpoint{}, err
		}
	}
	newest := copies[1]
	if copies[0].Generation > newest.Generation {
		newest = copies[0]
		if hasRule(ruleWriteOlderCopyFirst) {
			slices.Reverse(c.files[:])
		}
	}
	if newest.Generation == 0 {
		return newest, errors.Join(fmt.Errorf("%w: both copies of the checkpoint are damaged", ErrLogCorrupt), readErrors)
	}
	return newest, nil
}

// reserveSpace keeps a full file system from failing a checkpoint with shardCount shards.
func (c *checkpointer) reserveSpace(shardCount int) (err error) {
	for _, file := range c.files {
		capacity := computeCheckpointCapacity(shardCount)
		if size, usedBytes := file.measureSize(); min(size, int64(usedBytes)) < capacity {
			err = errors.Join(err, file.allocate(0, capacity), file.sync())
		}
	}
	return err
}

// writeCopies writes one copy after the other, so that a crash tears at most one and corruption of either loses nothing (rules 6d and 6e).
func (c *checkpointer) writeCopies(encoded []byte) error {
	for index, file := range c.files {
		if index > 0 && !hasRule(ruleWriteBothCheckpoints) {
			slices.Reverse(c.files[:])
			break
		}
		err := file.writeAt(encoded, 0)
		if err == nil {
			err = file.sync()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *checkpointer) getLast() checkpointHeader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.last
}

// getSize returns the length of the last checkpoint that this process wrote.
func (c *checkpointer) getSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.buffer)
}

func (e *engine) GetAnnotation() []byte {
	last := e.checkpoints.getLast()
	return last.Annotation[:last.AnnotationSize]
}

func (e *engine) SetAnnotation(annotation []byte) error {
	if len(annotation) > MaxAnnotationSize {
		return fmt.Errorf("the annotation has %d bytes; the limit is %d", len(annotation), MaxAnnotationSize)
	}
	if _, err := Sync(e); err != nil {
		return err
	}
	return e.writeCheckpoint(func(next *checkpointHeader) {
		next.AnnotationSize = uint32(len(annotation))
		clear(next.Annotation[copy(next.Annotation[:], annotation):])
	})
}

// writeCheckpoint calls change, if any, with e.mutex held, and makes the resulting state
// durable. Only then may frames use the segments that it added to the list (rule 6c).
func (e *engine) writeCheckpoint(change func(*checkpointHeader)) error {
	c := &e.checkpoints
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := checkpoint{checkpointHeader: c.last}
	next.Generation++

	e.mutex.Lock()
	if change != nil {
		change(&next.checkpointHeader)
	}
	e.log.checkInvariants()
	next.Incarnation, next.Size, next.DurableHead = e.incarnation, e.options.Size, e.durableHead
	next.Tail, next.Swept, next.Durable = e.log.tail, e.log.swept, e.log.durable
	segments, limit, err := e.log.segments.list, e.log.segments.end(), e.failure
	if !hasRule(ruleCheckpointBeforeReuse) {
		e.log.limit = limit
	}
	e.mutex.Unlock()

	next.segments = listSegmentNumbers(segments)
	for listed := range e.home.listShards() {
		next.shards = append(next.shards, shardState{listed.number, listed.roots})
	}
	c.buffer = next.encode(c.buffer)
	if err == nil {
		err = c.writeCopies(c.buffer)
	}
	if err != nil {
		return e.recordFailure(err)
	}
	c.last = next.checkpointHeader
	e.writtenBytes.Add(2 * uint64((len(c.buffer)+blockSize-1)&^(blockSize-1)))

	e.mutex.Lock()
	defer e.mutex.Unlock()
	if limit > e.log.limit {
		e.log.limit = limit
		e.spaceFreed.Broadcast()
	}
	return nil
}
