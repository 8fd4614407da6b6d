package ring

import (
	"errors"
	"fmt"
	"slices"
)

// checkpointer writes the copies of the checkpoint. They bypass the page cache, which can hold one that the disk
// has refused, and are whole blocks, so that a write replaces an unreadable sector.
type checkpointer struct {
	device device
	// files has a newest copy last. Only Open changes their order.
	files [len(checkpointFileNames)]deviceFile

	// annotations passes one to whoever writes the next checkpoint. Each takes two syncs in a row, and three others can be queued.
	annotations chan annotationRequest

	mutex  channelMutex
	last   checkpointHeader
	buffer []byte
}

// channelMutex has capacity 1. Unlike a sync.Mutex, it can be locked in a select statement.
type channelMutex chan struct{}

func (m channelMutex) Lock()   { m <- struct{}{} }
func (m channelMutex) Unlock() { <-m }

// annotationRequest is a call of SetAnnotation that waits for another goroutine's checkpoint.
type annotationRequest struct {
	annotation []byte
	result     chan error
}

func (h *checkpointHeader) setAnnotation(annotation []byte) {
	h.AnnotationSize = uint32(len(annotation))
	clear(h.Annotation[copy(h.Annotation[:], annotation):])
}

// loadNewest returns the newest intact copy.
func (c *checkpointer) loadNewest() (newest checkpoint, err error) {
	var readErrors error
	newestIndex, lastIndex := 0, len(c.files)-1
	for index, file := range c.files {
		size, _ := file.measureSize()
		if size = min(size, computeCheckpointCapacity(MaxSize/homeFileSize)) &^ (blockSize - 1); size == 0 {
			continue
		}
		encoded := newAlignedBuffer(int(size))
		readErrors = errors.Join(readErrors, getFirstError(readWithRetry(c.device, []transfer{{file: file, buffer: encoded}})))
		decoded, err := decodeCheckpoint(encoded)
		if err != nil {
			return checkpoint{}, err
		}
		if decoded.Generation >= newest.Generation {
			newest, newestIndex = decoded, index
		}
	}
	if newest.Generation == 0 {
		return newest, errors.Join(fmt.Errorf("%w: every copy of the checkpoint is damaged", ErrLogCorrupt), readErrors)
	}
	if hasRule(ruleWriteOlderCopyFirst) {
		c.files[newestIndex], c.files[lastIndex] = c.files[lastIndex], c.files[newestIndex]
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

// writeCopies writes the last copy once the others are durable, so that a crash never tears all, and damage to any two loses nothing (rules 6d and 6e).
func (c *checkpointer) writeCopies(next *checkpoint) error {
	c.buffer = next.encode(c.buffer)
	padded := newAlignedBuffer((len(c.buffer) + blockSize - 1) &^ (blockSize - 1))
	copy(padded, c.buffer)
	writeCopy := func(file deviceFile) error {
		writes := []transfer{{file: file, buffer: padded}}
		if c.device.writeBatch(writes); writes[0].err != nil {
			return writes[0].err
		}
		return file.sync()
	}
	lastIndex := len(c.files) - 1
	if !hasRule(ruleWriteEveryCheckpoint) {
		slices.Reverse(c.files[:])
		return writeCopy(c.files[lastIndex])
	}
	if err := runOnFiles(c.files[:lastIndex], writeCopy); err != nil {
		return err
	}
	return writeCopy(c.files[lastIndex])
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
	c, request := &e.checkpoints, annotationRequest{annotation, make(chan error, 1)}
	select {
	case c.annotations <- request:
		return <-request.result
	case c.mutex <- struct{}{}:
		defer c.mutex.Unlock()
		return e.writeCheckpointLocked(func(next *checkpointHeader) { next.setAnnotation(annotation) })
	}
}

// writeCheckpoint calls change, if any, with e.mutex held, and makes the resulting state
// durable. Only then may frames use the segments that it added to the list (rule 6c).
func (e *engine) writeCheckpoint(change func(*checkpointHeader)) error {
	c := &e.checkpoints
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case request := <-c.annotations:
		err := e.writeCheckpointLocked(func(next *checkpointHeader) {
			if next.setAnnotation(request.annotation); change != nil {
				change(next)
			}
		})
		request.result <- err
		return err
	default:
		return e.writeCheckpointLocked(change)
	}
}

func (e *engine) writeCheckpointLocked(change func(*checkpointHeader)) error {
	c := &e.checkpoints
	next := checkpoint{checkpointHeader: c.last}
	next.Generation++
	next.Mirrored = Sequence(e.mirroredSequence.Load())

	e.mutex.Lock()
	next.DurableHead = e.durableHead
	if change != nil {
		change(&next.checkpointHeader)
	}
	e.log.checkInvariants()
	next.Incarnation, next.Size = e.incarnation, e.options.Size
	next.Tail, next.Swept, next.Durable, next.SweepPlan = e.log.tail, e.log.swept, e.log.durable, e.sweepPlan
	segments, limit, err := e.log.segments, e.log.segments.end(), e.failure
	if !hasRule(ruleCheckpointBeforeReuse) {
		e.log.limit = limit
	}
	e.mutex.Unlock()

	next.segments = segments.describeSegments(next.Tail, next.Durable)
	for listed := range e.home.listShards() {
		next.shards = append(next.shards, shardState{listed.number, listed.roots})
	}
	if err == nil {
		err = c.writeCopies(&next)
	}
	if err != nil {
		return e.recordFailure(err)
	}
	c.last = next.checkpointHeader
	e.writtenBytes.Add(uint64(len(c.files) * ((len(c.buffer) + blockSize - 1) &^ (blockSize - 1))))

	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, head := range []*Head{&e.appendedHead, &e.sealedHead, &e.durableHead} { // See saveHead.
		*head = head.raise(next.DurableHead)
	}
	if limit > e.log.limit {
		e.log.limit = limit
		e.spaceFreed.Broadcast()
	}
	return nil
}
