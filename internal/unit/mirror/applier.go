package mirror

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/mirror/lineage"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// applier is the secondary's end of one stream.
type applier struct {
	volume  *Volume
	outbox  *outbox
	changes []store.Change // Reused for each record.
	// background runs the requests that read or sync. In order, each would stall all writes.
	background    errgroup.Group
	progressMutex sync.Mutex
}

// run applies records in order. Any error ends the stream, so that the secondary
// never acknowledges anything after a change that it failed to make.
func (a *applier) run() (err error) {
	a.background.SetLimit(2 * concurrentReadCount)
	if a.outbox.isVersion1 {
		err = a.volume.options.Owner.SaveLineage(lineage.Lineage{})
	}
	for err == nil {
		var message record
		message, err = a.outbox.reader.readRecord()
		if err == nil {
			err = a.applyRecord(&message)
		}
	}
	a.outbox.closeSocket()
	return cmp.Or(a.background.Wait(), err)
}

func (a *applier) applyRecord(message *record) error {
	switch message.recordType {
	case recordHeartbeat:
	case recordChanges:
		return a.appendChanges(message)
	case recordWrite, recordDeallocate, recordInvalidate:
		return applyVersion1Change(a.volume.store, message)
	case recordState:
		return a.volume.options.Owner.AdoptState(message.payload)
	case recordFlush:
		a.startFlush(message.id, base.FlushCounter(message.value))
	case recordConfirm:
		a.sendReply(record{id: message.id})
	case recordFollow:
		return a.followPrimary(message)
	case recordListChanges:
		a.answerInBackground(*message, a.listChanges)
	case recordProgress:
		a.answerInBackground(*message, a.saveProgress)
	case recordCompare:
		a.answerInBackground(*message, a.compareChunk)
	case recordFetch:
		a.answerInBackground(*message, a.fetchBlock)
	default:
		return fmt.Errorf("unknown mirror record type %d", message.recordType)
	}
	return nil
}

func (a *applier) appendChanges(message *record) error {
	sealed, err := decodeStoreRecord(message, a.changes)
	if err != nil {
		return err
	}
	a.changes = sealed.Changes
	return a.volume.store.Append(sealed)
}

func (a *applier) answerInBackground(request record, answer func(request record) (record, error)) {
	request.payload = bytes.Clone(request.payload)
	a.background.Go(func() error {
		reply, err := answer(request)
		if err != nil {
			a.outbox.closeSocket()
			return err
		}
		reply.id = request.id
		a.sendReply(reply)
		return nil
	})
}

// followPrimary durably notes what this replica lacks, before any record of the stream moves its head past that.
func (a *applier) followPrimary(request *record) error {
	var position primaryPosition
	err := json.Unmarshal(request.payload, &position)
	if err != nil {
		return fmt.Errorf("decode the primary's position: %w", err)
	}
	v := a.volume
	next := v.options.Owner.GetLineage().Follow(v.store.GetHead().Sequence, position.Branches, position.Head)
	err = v.options.Owner.SaveLineage(next)
	if err != nil {
		return err
	}
	payload, _ := json.Marshal(secondaryPosition{v.options.ProcessID, getHighestNumber(v.store), next.StaleRanges}) // Integers always encode.
	a.sendReply(record{id: request.id, payload: payload})
	return nil
}

func (a *applier) listChanges(request record) (record, error) {
	query, err := decodeChangeQuery(request.payload)
	if err != nil {
		return record{}, err
	}
	page, err := listChanges(a.volume.store, query)
	return page.encode(), err
}

// saveProgress makes the copies durable before the lineage stops asking for them.
func (a *applier) saveProgress(request record) (record, error) {
	a.progressMutex.Lock()
	defer a.progressMutex.Unlock()
	owner, head := a.volume.options.Owner, a.volume.store.GetHead().Sequence
	_, err := store.Sync(a.volume.store)
	switch {
	case err != nil:
		return record{}, err
	case request.value == 1:
		return record{}, owner.SaveLineage(owner.GetLineage().Finish(head))
	default:
		return record{}, owner.SaveLineage(owner.GetLineage().Advance(request.offset, head))
	}
}

func (a *applier) compareChunk(request record) (reply record, _ error) {
	buffer := chunkBuffers.Get().(*[chunkSize]byte)
	defer chunkBuffers.Put(buffer)
	if digest := sha256.Sum256(a.readRange(request.getRange(), buffer[:])); bytes.Equal(digest[:], request.payload) {
		reply.value = 1
	}
	return reply, nil
}

func (a *applier) fetchBlock(request record) (record, error) {
	return record{payload: a.readRange(request.getRange(), make([]byte, base.BlockSize))}, nil
}

func (a *applier) startFlush(id uint64, minimumCounter base.FlushCounter) {
	acknowledge := func(_ base.FlushCounter, err error) {
		if err != nil {
			a.volume.options.Logger.Error("cannot flush the primary's writes", "error", err)
			a.outbox.closeSocket()
			return
		}
		a.volume.options.AcknowledgedCounter.Raise(uint64(minimumCounter))
		a.sendReply(record{id: id})
	}
	a.volume.store.RaiseFlushCounter(minimumCounter)
	counter, isComplete := a.volume.store.Flush(store.FlushWaiterFunc(acknowledge))
	if isComplete {
		acknowledge(counter, nil)
	}
}

// readRange returns as much of extent as fits in buffer, or nil if that is unreadable.
func (a *applier) readRange(extent base.DeviceRange, buffer []byte) []byte {
	data := buffer[:min(extent.Length(), uint64(len(buffer)))]
	err := a.volume.Read(data, extent.Start)
	if err != nil {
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
