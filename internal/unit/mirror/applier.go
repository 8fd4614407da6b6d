package mirror

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// applier is the secondary's end of one stream.
type applier struct {
	volume      *Volume
	outbox      *outbox
	comparisons errgroup.Group
	role        *secondary
	// damagedBlocks are reported in the reply to the next flush.
	damagedBlocks blockSet
	// hasCaughtUp is set at the last flush of a resynchronization, after which the primary may ignore those reports.
	hasCaughtUp bool
	// prefetchedCount records after the current one have been seen by prefetchWrites.
	prefetchedCount int
	prefetchExtents [32]base.DeviceRange
}

// run applies records in order. Any error ends the stream, so that the secondary
// never acknowledges anything after a change that it failed to make.
func (a *applier) run() error {
	a.comparisons.SetLimit(2 * concurrentChunkCount) // Of a resynchronization and a scrub.
	defer func() {
		_ = a.outbox.socket.Close()
		_ = a.comparisons.Wait()
	}()
	for {
		message, err := a.outbox.reader.readRecord()
		if err == nil {
			a.prefetchWrites()
			err = a.applyRecord(&message)
		}
		if err == nil {
			continue
		}
		if !a.hasCaughtUp && (errors.Is(err, store.ErrNoSpace) || errors.Is(err, errUnprovenInvalidation)) {
			a.answerOnlyFetches()
		}
		return err
	}
}

// fetchOnlyDuration is the time between attempts at a resynchronization that cannot continue. It is below replyTimeout.
const fetchOnlyDuration = 2 * time.Second

// answerOnlyFetches keeps a secondary that has refused a change available for repairs. That is
// safe because the primary verifies every copy until a flush is answered, and none will be.
func (a *applier) answerOnlyFetches() {
	for deadline := time.Now().Add(fetchOnlyDuration); time.Now().Before(deadline); {
		message, err := a.outbox.reader.readRecord()
		if err != nil || message.recordType == recordFetch && a.applyRecord(&message) != nil {
			return
		}
	}
}

// prefetchWrites is called for each record. It announces the writes that follow
// to the store, which would otherwise read partly written blocks one at a time.
func (a *applier) prefetchWrites() {
	a.prefetchedCount--
	if a.prefetchedCount <= 0 {
		var extents []base.DeviceRange
		extents, a.prefetchedCount = a.outbox.reader.peekWrites(a.prefetchExtents[:])
		a.volume.store.Prefetch(extents)
	}
}

func (a *applier) applyRecord(message *record) error {
	switch message.recordType {
	case recordHeartbeat:
	case recordWrite, recordDeallocate:
		return a.applyChange(message)
	case recordInvalidate:
		return a.invalidateBlock(message)
	case recordState:
		a.hasCaughtUp = true
		return a.volume.options.Owner.AdoptState(message.payload)
	case recordFlush:
		a.startFlush(message.id, base.FlushCounter(message.value))
	case recordConfirm:
		a.sendReply(record{id: message.id})
	case recordCompare:
		a.startComparison(message.id, message.getRange(), bytes.Clone(message.payload))
	case recordFetch:
		buffer := chunkBuffers.Get().(*[chunkSize]byte)
		defer chunkBuffers.Put(buffer)
		a.sendReply(record{id: message.id, value: unverifiedCopy, payload: a.readRange(message.getRange(), buffer)})
	default:
		return fmt.Errorf("unknown mirror record type %d", message.recordType)
	}
	return nil
}

// applyChange leaves a corrupt block, of which change covers only a part, to the resynchronization in progress.
func (a *applier) applyChange(change *record) error {
	err := change.applyTo(a.volume.store)
	if err == nil || a.hasCaughtUp {
		return err
	}
	corruption, isCorrupt := errors.AsType[*store.ChecksumError](err)
	if !isCorrupt {
		return err
	}
	block := base.NewRange(corruption.Offset, base.BlockSize)
	a.damagedBlocks.addRanges(block)
	skippedLength := uint64(block.End - change.offset)
	if err := a.volume.store.InvalidateBlock(block.Start, store.UnknownChecksum); err != nil || skippedLength >= change.value {
		return err
	}
	change.offset, change.value = block.End, change.value-skippedLength
	if change.recordType == recordWrite {
		change.payload = change.payload[skippedLength:]
	}
	return a.applyChange(change)
}

func (a *applier) invalidateBlock(message *record) error {
	var expected uint32 = store.UnknownChecksum
	hasPayload := len(message.payload) == crc32.Size
	if hasPayload {
		expected = binary.BigEndian.Uint32(message.payload)
	}
	if expected == store.UnknownChecksum { // Only releases 0.3.0~pre2 and 0.3.0~pre3 send that as payload.
		if err := a.volume.prepareUnprovenInvalidation(message.getRange(), hasPayload); err != nil {
			return err
		}
	}
	if uint64(message.offset) < a.volume.store.Size() && expected != store.UnknownChecksum {
		if actual, err := a.volume.store.GetChecksum(message.offset); err != nil || actual == expected {
			return err
		}
	}
	return a.volume.store.InvalidateBlock(message.offset, expected)
}

// startComparison reads while later records are applied, which cannot hide a
// stale byte (see resynchronize). In order, each read would stall all writes.
func (a *applier) startComparison(id uint64, extent base.DeviceRange, expected []byte) {
	a.comparisons.Go(func() error {
		buffer := chunkBuffers.Get().(*[chunkSize]byte)
		defer chunkBuffers.Put(buffer)
		reply := record{id: id}
		if digest := sha256.Sum256(a.readRange(extent, buffer)); bytes.Equal(digest[:], expected) {
			reply.value = 1
		}
		a.sendReply(reply)
		return nil
	})
}

func (a *applier) startFlush(id uint64, minimumCounter base.FlushCounter) {
	damaged := encodeRanges(a.damagedBlocks.takeRanges())
	a.hasCaughtUp = a.hasCaughtUp || minimumCounter == 0 && len(damaged) == 0
	acknowledge := func(_ base.FlushCounter, err error) {
		if err != nil {
			a.volume.options.Logger.Error("cannot flush the primary's writes", "error", err)
			_ = a.outbox.socket.Close()
			a.volume.options.Owner.FailStorage(err)
			return
		}
		a.volume.options.AcknowledgedCounter.Raise(uint64(minimumCounter))
		a.sendReply(record{id: id, payload: damaged})
	}
	a.volume.store.RaiseFlushCounter(minimumCounter)
	if counter, isComplete := a.volume.store.Flush(store.FlushWaiterFunc(acknowledge)); isComplete {
		acknowledge(counter, nil)
	}
}

// readRange returns at most one chunk, or nil if extent is unreadable.
func (a *applier) readRange(extent base.DeviceRange, buffer *[chunkSize]byte) []byte {
	data := buffer[:min(extent.Length(), chunkSize)]
	if err := a.volume.Read(data, extent.Start); err != nil {
		a.volume.options.Logger.Warn("cannot read a range for the primary", "offset", extent.Start, "error", err)
		return nil
	}
	return data
}

func (a *applier) sendReply(reply record) {
	reply.recordType = recordReply
	a.outbox.enqueue(reply)
	a.outbox.wakeSender()
}
