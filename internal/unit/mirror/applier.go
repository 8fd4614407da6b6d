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
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// applier is the secondary's end of one stream.
type applier struct {
	volume      *Volume
	outbox      *stream.Outbox
	comparisons errgroup.Group
	// damagedBlocks are reported in the reply to the next flush.
	damagedBlocks blockSet
	// hasCaughtUp is set at the last flush of a resynchronization, after which the primary may ignore those reports.
	hasCaughtUp bool
	// prefetchedCount messages after the current one have been seen by prefetchWrites.
	prefetchedCount int
	prefetchExtents [32]base.DeviceRange
}

// run applies messages in order. Any error ends the stream, so that the secondary
// never acknowledges anything after a change that it failed to make.
func (a *applier) run() error {
	a.comparisons.SetLimit(2 * concurrentChunkCount) // Of a resynchronization and a scrub.
	defer func() {
		_ = a.outbox.Socket.Close()
		_ = a.comparisons.Wait()
	}()
	for {
		message, err := a.outbox.Reader.ReadMessage()
		if err == nil {
			a.prefetchWrites()
			err = a.applyMessage(&message)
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
		message, err := a.outbox.Reader.ReadMessage()
		if err != nil || message.Type == stream.TypeFetch && a.applyMessage(&message) != nil {
			return
		}
	}
}

// prefetchWrites is called for each message. It announces the writes that follow
// to the store, which would otherwise read partly written blocks one at a time.
func (a *applier) prefetchWrites() {
	a.prefetchedCount--
	if a.prefetchedCount <= 0 {
		var extents []base.DeviceRange
		extents, a.prefetchedCount = a.outbox.Reader.PeekWrites(a.prefetchExtents[:])
		a.volume.store.Prefetch(extents)
	}
}

func (a *applier) applyMessage(message *stream.Message) error {
	switch message.Type {
	case stream.TypeHeartbeat:
	case stream.TypeWrite, stream.TypeDeallocate:
		return a.applyChange(message)
	case stream.TypeInvalidate:
		return a.invalidateBlock(message)
	case stream.TypeState:
		a.hasCaughtUp = true
		return a.volume.options.Owner.AdoptState(message.Payload)
	case stream.TypeFlush:
		a.startFlush(message.ID, base.FlushCounter(message.Value))
	case stream.TypeConfirm:
		a.sendReply(stream.Message{ID: message.ID})
	case stream.TypeCompare:
		a.startComparison(message.ID, message.GetRange(), bytes.Clone(message.Payload))
	case stream.TypeFetch:
		buffer := chunkBuffers.Get().(*[chunkSize]byte)
		defer chunkBuffers.Put(buffer)
		a.sendReply(stream.Message{ID: message.ID, Value: unverifiedCopy, Payload: a.readRange(message.GetRange(), buffer)})
	default:
		return fmt.Errorf("unknown mirror message type %d", message.Type)
	}
	return nil
}

// applyToStore runs a stream.TypeWrite or a stream.TypeDeallocate.
func applyToStore(destination store.Store, change *stream.Message) error {
	if change.Type == stream.TypeWrite {
		return destination.Write(change.Payload, change.Offset)
	}
	return destination.Deallocate(change.GetRange())
}

// applyChange leaves a corrupt block, of which change covers only a part, to the resynchronization in progress.
func (a *applier) applyChange(change *stream.Message) error {
	err := applyToStore(a.volume.store, change)
	if err == nil || a.hasCaughtUp {
		return err
	}
	corruption, isCorrupt := errors.AsType[*store.ChecksumError](err)
	if !isCorrupt {
		return err
	}
	block := base.NewRange(corruption.Offset, base.BlockSize)
	a.damagedBlocks.addRanges(block)
	skippedLength := uint64(block.End - change.Offset)
	if err := a.volume.store.InvalidateBlock(block.Start, store.UnknownChecksum); err != nil || skippedLength >= change.Value {
		return err
	}
	change.Offset, change.Value = block.End, change.Value-skippedLength
	if change.Type == stream.TypeWrite {
		change.Payload = change.Payload[skippedLength:]
	}
	return a.applyChange(change)
}

func (a *applier) invalidateBlock(message *stream.Message) error {
	var expected uint32 = store.UnknownChecksum
	hasPayload := len(message.Payload) == crc32.Size
	if hasPayload {
		expected = binary.BigEndian.Uint32(message.Payload)
	}
	if expected == store.UnknownChecksum { // Only releases 0.3.0~pre2 and 0.3.0~pre3 send that as payload.
		if err := a.volume.prepareUnprovenInvalidation(message.GetRange(), hasPayload); err != nil {
			return err
		}
	}
	if uint64(message.Offset) < a.volume.store.Size() && expected != store.UnknownChecksum {
		if actual, err := a.volume.store.GetChecksum(message.Offset); err != nil || actual == expected {
			return err
		}
	}
	return a.volume.store.InvalidateBlock(message.Offset, expected)
}

// startComparison reads while later messages are applied, which cannot hide a
// stale byte (see writeProtocol.copyStaleData). In order, each read would stall all writes.
func (a *applier) startComparison(id uint64, extent base.DeviceRange, expected []byte) {
	a.comparisons.Go(func() error {
		buffer := chunkBuffers.Get().(*[chunkSize]byte)
		defer chunkBuffers.Put(buffer)
		reply := stream.Message{ID: id}
		if digest := sha256.Sum256(a.readRange(extent, buffer)); bytes.Equal(digest[:], expected) {
			reply.Value = 1
		}
		a.sendReply(reply)
		return nil
	})
}

func (a *applier) startFlush(id uint64, minimumCounter base.FlushCounter) {
	damaged := stream.EncodeRanges(a.damagedBlocks.takeRanges())
	a.hasCaughtUp = a.hasCaughtUp || minimumCounter == 0 && len(damaged) == 0
	acknowledge := func(_ base.FlushCounter, err error) {
		if err != nil {
			a.volume.options.Logger.Error("cannot flush the primary's writes", "error", err)
			_ = a.outbox.Socket.Close()
			a.volume.options.Owner.FailStorage(err)
			return
		}
		a.volume.options.AcknowledgedCounter.Raise(uint64(minimumCounter))
		a.sendReply(stream.Message{ID: id, Payload: damaged})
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

func (a *applier) sendReply(reply stream.Message) {
	reply.Type = stream.TypeReply
	a.outbox.Enqueue(reply)
	a.outbox.WakeSender()
}
