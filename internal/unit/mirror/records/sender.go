package records

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// progressInterval bounds the work that an interrupted catch-up repeats.
	progressInterval = time.Second
	// durableInterval bounds how long before the end of a stream a change counts as one that the secondary may lack.
	durableInterval = 200 * time.Millisecond
	// minPassDuration is how long a pass continues although the secondary has stopped getting new records.
	minPassDuration = 10 * time.Second
)

// errPassAbandoned ends a pass early, so that the changes which the next has to copy do not accumulate.
var errPassAbandoned = errors.New("the secondary no longer gets new records")

// RepairOutcome is the result of SenderOptions.RepairBlock.
type RepairOutcome int

const (
	// RepairSucceeded says that the primary's block is readable now.
	RepairSucceeded RepairOutcome = iota
	// RepairFailedPeerUnproven says that the secondary may have another version, which it must not serve.
	RepairFailedPeerUnproven
	// RepairFailedChecksumAmbiguous is RepairFailedPeerUnproven for a block whose checksum cannot tell those versions apart.
	RepairFailedChecksumAmbiguous
	// RepairFailedPeerCurrent says that the secondary has the same version, and cannot read it either.
	RepairFailedPeerCurrent
)

// SenderOptions connect a Sender to its store and its stream.
type SenderOptions struct {
	Log store.RecordLog
	// GetBounds returns the range that can have data. It may grow during a stream.
	GetBounds func() base.DeviceRange
	Outbox    *stream.Outbox
	// Call sends a request after everything in Outbox, and returns its reply.
	Call func(stream.Message) (stream.Message, error)
	// RepairBlock is called for a corrupt block that is to be copied.
	RepairBlock func(base.DeviceOffset) (RepairOutcome, error)
	// GetKeys returns the checksum keys that the replicas exchanged in the hello.
	GetKeys func() (own, peer datahash.Key)
	// BytesPerSecond limits the copied data.
	BytesPerSecond uint64
	// CopiedBytes is raised by the copied data, and Offset to the address that a pass has reached.
	CopiedBytes, Offset *atomic.Uint64
}

// Sender is the primary's end of one stream. Only CopyRanges and CopyHole may be called concurrently.
type Sender struct {
	options   SenderOptions
	forwarder forwarder
	limiter   *rate.Limiter
	// hasSentHoles is set once the secondary has been given the chance to free its stale data.
	hasSentHoles bool
}

// staleExtent is a range in which the secondary may lack the changes after since.
type staleExtent struct {
	base.DeviceRange
	since ring.Sequence
}

// NewSender returns a Sender that sends nothing until RunPass.
func NewSender(options SenderOptions) *Sender {
	return &Sender{
		options: options, forwarder: forwarder{outbox: options.Outbox, getKeys: options.GetKeys},
		limiter: rate.NewLimiter(rate.Limit(options.BytesPerSecond), concurrentBatchCount*maxBatchSize),
	}
}

// RunPass starts to send new records, and copies in address order every block that may have differed until then.
// It therefore ends however fast hosts write, and never delays them. RequireRecords says whether it was the last.
func (s *Sender) RunPass(ctx context.Context) error {
	s.Detach()
	secondary, err := s.exchangePositions()
	if err != nil {
		return err
	}
	if !s.hasSentHoles && secondary.Head > 0 { // On a full disk, any record before them could fail.
		if err := s.sendHoles(ctx, s.listStaleExtents(secondary)); err != nil {
			return err
		}
	}
	s.hasSentHoles = true
	s.forwarder.changeDelivery(deliveryNone, deliveryOptional)
	if err := s.options.Log.Attach(secondary.Head, s.forwarder.forwardRecord); err != nil {
		return err
	}
	stale := s.listStaleExtents(secondary) // After Attach, so the bounds include every record that is not forwarded.
	for index, extent := range stale {
		// The others were copied by earlier passes, so only the last extent gives progress.
		err := s.copyChanges(ctx, extent, index == len(stale)-1)
		if errors.Is(err, errPassAbandoned) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	_, err = s.options.Call(stream.Message{Type: stream.TypeProgress, Value: 1})
	return err
}

// RequireRecords reports whether the secondary has been sent every record since RunPass began, and thus
// all data. If so, changes wait for buffer space in the stream from now on. Otherwise another pass is needed.
func (s *Sender) RequireRecords() bool {
	return s.forwarder.changeDelivery(deliveryOptional, deliveryRequired)
}

// ShareDurableSequence tells both stores, once RequireRecords has succeeded, which changes each has durably. It returns when ctx or the stream ends.
func (s *Sender) ShareDurableSequence(ctx context.Context) {
	var shared ring.Sequence
	for wait.Sleep(ctx, durableInterval) {
		if durable := s.options.Log.GetDurableHead().Sequence; durable > shared {
			reply, err := s.options.Call(stream.Message{Type: stream.TypeDurable, Value: uint64(durable)})
			if err != nil {
				return
			}
			shared = ring.Sequence(reply.Value)
			s.options.Log.RaiseMirroredSequence(shared)
		}
	}
}

// IsDelivering reports whether the secondary has been sent every record since RunPass began.
func (s *Sender) IsDelivering() bool { return s.forwarder.isDelivering() }

// Detach stops sending new records. After RequireRecords, the stream must have ended.
func (s *Sender) Detach() {
	s.options.Log.Detach()
	s.forwarder.changeDelivery(deliveryOptional, deliveryNone)
}

func (s *Sender) exchangePositions() (store.Position, error) {
	primary, err := s.options.Log.Lead()
	if err != nil {
		return store.Position{}, err
	}
	reply, err := s.options.Call(encodePosition(primary))
	if err != nil {
		return store.Position{}, err
	}
	return decodePosition(reply)
}

func (s *Sender) listStaleExtents(secondary store.Position) (extents []staleExtent) {
	for index, stale := range secondary.StaleRanges {
		extent := base.DeviceRange{Start: stale.Start, End: s.options.GetBounds().End}
		if index+1 < len(secondary.StaleRanges) {
			extent.End = min(extent.End, secondary.StaleRanges[index+1].Start)
		}
		extents = append(extents, staleExtent{extent, stale.Since})
	}
	return extents
}

// forEachPage visits the blocks of stale that either replica has changed. The secondary's
// own changes are records that the primary never had, or has lost in a crash.
func (s *Sender) forEachPage(stale staleExtent, visit func(page) error) error {
	for !stale.IsEmpty() {
		local, err := listChanges(s.options.Log, stale.DeviceRange, stale.since)
		if err != nil {
			return err
		}
		request := stream.NewRangeMessage(stream.TypeListChanges, base.DeviceRange{Start: stale.Start, End: local.end})
		request.Payload = byteOrder.AppendUint64(nil, uint64(stale.since))
		changed, err := s.requestPage(request)
		if err != nil {
			return err
		}
		for _, extent := range local.ranges {
			changed.ranges = append(changed.ranges, extent.Intersect(base.DeviceRange{End: changed.end}))
		}
		changed.ranges = base.MergeRanges(changed.ranges)
		if err := visit(changed); err != nil {
			return err
		}
		stale.Start = changed.end
	}
	return nil
}

func (s *Sender) requestPage(request stream.Message) (page, error) {
	reply, err := s.options.Call(request)
	if err != nil {
		return page{}, err
	}
	return decodePage(reply, request.GetRange())
}

func (s *Sender) sendHoles(ctx context.Context, stale []staleExtent) (err error) {
	for index := 0; index < len(stale) && err == nil; index++ {
		err = s.forEachPage(stale[index], func(changed page) error { return s.copySelection(ctx, changed.ranges, selectHoles) })
	}
	return err
}

// copyChanges copies stale, and has the secondary save its progress on the way.
func (s *Sender) copyChanges(ctx context.Context, stale staleExtent, mayAbandon bool) error {
	startTime, progressTime, group := time.Now(), time.Now(), s.newBatchGroup(ctx, selectAll)
	// advance is called once all batches below offset have been started.
	advance := func(offset base.DeviceOffset) error {
		base.RaiseCounter(s.options.Offset, uint64(offset))
		if time.Since(progressTime) < progressInterval {
			return nil
		}
		err := group.Wait()
		if err == nil {
			_, err = s.options.Call(stream.Message{Type: stream.TypeProgress, Offset: offset})
		}
		if err == nil && mayAbandon && time.Since(startTime) > minPassDuration && !s.forwarder.isDelivering() {
			err = errPassAbandoned
		}
		progressTime, group = time.Now(), s.newBatchGroup(ctx, selectAll)
		return err
	}
	err := s.forEachPage(stale, func(changed page) error {
		for batch := range splitBatches(changed.ranges) {
			if !group.startBatch(batch) {
				return group.ctx.Err()
			}
			if err := advance(batch[len(batch)-1].End); err != nil {
				return err
			}
		}
		return advance(changed.end)
	})
	return cmp.Or(group.Wait(), err)
}
