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
	"github.com/fencefs/fencefs/internal/unit/mirror/records"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// applier is the secondary's end of one stream.
type applier struct {
	volume *Volume
	outbox *stream.Outbox
	// receiver is nil unless the stream carries records.
	receiver *records.Receiver
	// background answers the requests that wait for the disk. In order, each would stall all writes.
	background errgroup.Group
	states     stateQueue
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
func (a *applier) run() (err error) {
	a.background.SetLimit(2 * concurrentChunkCount) // Of a resynchronization and a scrub.
	defer func() {
		_ = a.outbox.Socket.Close()
		err = errors.Join(a.background.Wait(), err)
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
	if a.prefetchedCount <= 0 && a.receiver == nil {
		var extents []base.DeviceRange
		extents, a.prefetchedCount = a.outbox.Reader.PeekWrites(a.prefetchExtents[:])
		a.volume.store.Prefetch(extents)
	}
}

func (a *applier) applyMessage(message *stream.Message) error {
	switch message.Type {
	case stream.TypeHeartbeat:
	case stream.TypeState:
		a.hasCaughtUp = true
		a.startAdoption(message.Payload)
	case stream.TypeFlush:
		a.startFlush(message.ID, base.FlushCounter(message.Value))
	case stream.TypeConfirm:
		if !a.states.deferConfirm(message.ID) {
			a.sendReply(stream.Message{ID: message.ID})
		}
	case stream.TypeCompare:
		a.startComparison(message.ID, message.GetRange(), bytes.Clone(message.Payload))
	case stream.TypeFetch:
		a.answerFetch(message)
	default:
		if a.receiver != nil {
			return a.applyRecordMessage(message)
		}
		return a.applyWriteMessage(message)
	}
	return nil
}

// applyRecordMessage handles the messages that only recordProtocol sends.
func (a *applier) applyRecordMessage(message *stream.Message) error {
	if message.Type == stream.TypeRecord {
		return a.receiver.ApplyRecord(message)
	}
	a.hasCaughtUp = a.hasCaughtUp && message.Type != stream.TypeFollow
	request := *message
	request.Payload = bytes.Clone(request.Payload)
	a.background.Go(func() error {
		reply, err := a.receiver.AnswerRequest(request)
		if err != nil {
			_ = a.outbox.Socket.Close()
			return err
		}
		reply.ID = request.ID
		a.sendReply(reply)
		return nil
	})
	return nil
}

// applyWriteMessage handles the messages that only writeProtocol sends.
func (a *applier) applyWriteMessage(message *stream.Message) error {
	switch {
	case message.Type == stream.TypeWrite || message.Type == stream.TypeDeallocate:
		return a.applyChange(message)
	case message.Type == stream.TypeInvalidate:
		return a.invalidateBlock(message)
	case message.Type == stream.TypeBaseline && a.volume.acceptsRecords():
		sequence, err := a.volume.store.GetRecordLog().SetBaseline(uint64(message.Offset), ring.Sequence(message.Value))
		if err == nil {
			a.sendReply(stream.Message{ID: message.ID, Value: uint64(sequence)})
		}
		return err
	default:
		return fmt.Errorf("unknown mirror message type %d", message.Type)
	}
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
	if hasPayload && expected == store.UnknownChecksum { // Only releases 0.3.0~pre2 and 0.3.0~pre3 send that as payload.
		if err := a.volume.prepareUnprovenInvalidation(message.GetRange(), true); err != nil {
			return err
		}
	} else if isStale, err := a.volume.shouldInvalidate(message.GetRange(), expected); err != nil || !isStale {
		return err
	}
	return a.volume.store.InvalidateBlock(message.Offset, expected)
}

// startComparison reads while later messages are applied, which cannot hide a
// stale byte (see writeProtocol.copyStaleData). In order, each read would stall all writes.
func (a *applier) startComparison(id uint64, extent base.DeviceRange, expected []byte) {
	a.background.Go(func() error {
		buffer := chunkBuffers.Get().(*[chunkSize]byte)
		defer chunkBuffers.Put(buffer)
		reply := stream.Message{ID: id}
		data, _ := a.readRange(extent, buffer, a.volume.store.ReadUncached) // No data has another digest.
		if digest := sha256.Sum256(data); bytes.Equal(digest[:], expected) {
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
	if counter, isComplete := a.volume.diskMeter.flush(a.volume.store, store.FlushWaiterFunc(acknowledge)); isComplete {
		acknowledge(counter, nil)
	}
}

func (a *applier) answerFetch(request *stream.Message) {
	buffer := chunkBuffers.Get().(*[chunkSize]byte)
	defer chunkBuffers.Put(buffer)
	data, err := a.readRange(request.GetRange(), buffer, a.volume.store.Read)
	reply := stream.Message{ID: request.ID, Value: unverifiedCopy, Payload: data}
	if corruption, isCorrupt := errors.AsType[*store.ChecksumError](err); isCorrupt && corruption.ReadError != nil {
		reply.Offset = stream.ReadFailed
	} else if err == nil {
		checksum, _ := a.volume.store.GetChecksum(request.Offset) // It is only a hint.
		reply.Offset = base.DeviceOffset(checksum)
	}
	a.sendReply(reply)
}

// readRange returns at most one chunk.
func (a *applier) readRange(extent base.DeviceRange, buffer *[chunkSize]byte, read func([]byte, base.DeviceOffset) error) ([]byte, error) {
	data := buffer[:min(extent.Length(), chunkSize)]
	if err := read(data, extent.Start); err != nil {
		if _, isCorrupt := errors.AsType[*store.ChecksumError](err); isCorrupt {
			a.volume.Statistics.CorruptBlockCount.Add(1)
		}
		a.volume.options.Logger.Warn("cannot read a range for the primary", "offset", extent.Start, "error", err)
		return nil, err
	}
	return data, nil
}

func (a *applier) sendReply(reply stream.Message) {
	reply.Type = stream.TypeReply
	a.outbox.Enqueue(reply)
	a.outbox.SendBacklog()
}
