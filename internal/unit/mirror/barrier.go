package mirror

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/mirror/quorum"
)

// Barrier is one asynchronous Flush or Confirm. It may be reused once it has passed.
type Barrier struct {
	// OnComplete receives the result of a barrier that did not pass at once. It must not block.
	OnComplete func(error)

	volume       *Volume
	counter      uint64       // 0 for a Confirm.
	pendingCount atomic.Int32 // Of the local and the remote part.
	localErr     error
	remoteErr    error
}

// Flush makes every change that has returned durable on each in-sync replica.
// If that needs no waiting, it returns true and does not call OnComplete.
func (v *Volume) Flush(barrier *Barrier) bool {
	// The counter is drawn before the members are read, so a flush that skips a
	// secondary has a lower counter than the first one that waits for it.
	p := v.primary.Load()
	counter := p.issuedCounter.Add(1)
	barrier.volume, barrier.counter, barrier.localErr, barrier.remoteErr = v, counter, nil, nil
	barrier.pendingCount.Store(2)
	isWaiting, err := p.enqueueBarrier(flushBarrier, barrier)
	if !isWaiting {
		barrier.completeRemotePart(err)
	}
	v.store.RaiseFlushCounter(base.FlushCounter(counter))
	_, isComplete := v.store.Flush(barrier)
	if !isComplete || barrier.pendingCount.Add(-1) > 0 {
		return false
	}
	if barrier.remoteErr != nil {
		barrier.OnComplete(barrier.remoteErr)
		return false
	}
	v.options.AcknowledgedCounter.Raise(counter)
	return true
}

// Confirm proves that this replica is still the primary. If that needs no
// waiting, it returns true and does not call OnComplete.
func (v *Volume) Confirm(barrier *Barrier) bool {
	barrier.volume, barrier.counter, barrier.localErr = v, 0, nil
	barrier.pendingCount.Store(1)
	isWaiting, err := v.primary.Load().enqueueBarrier(confirmBarrier, barrier)
	if err != nil {
		barrier.completeRemotePart(err)
	}
	return !isWaiting && err == nil
}

// WaitFor runs Volume.Flush or Volume.Confirm to completion.
func WaitFor(start func(*Barrier) bool) error {
	result := make(chan error, 1)
	if start(&Barrier{OnComplete: func(err error) { result <- err }}) {
		return nil
	}
	return <-result
}

// CompleteFlush implements store.FlushWaiter.
func (b *Barrier) CompleteFlush(_ base.FlushCounter, err error) {
	b.localErr = err
	b.completePart()
}

func (b *Barrier) completeRemotePart(err error) {
	b.remoteErr = err
	b.completePart()
}

func (b *Barrier) completePart() {
	if b.pendingCount.Add(-1) > 0 {
		return
	}
	err := cmp.Or(b.localErr, b.remoteErr)
	if err == nil {
		b.volume.options.AcknowledgedCounter.Raise(b.counter)
	}
	b.OnComplete(err)
}

func completeBarriers(barriers []*Barrier, err error) {
	for _, barrier := range barriers {
		barrier.completeRemotePart(err)
	}
}

func (p *primary) enqueueBarrier(kind barrierKind, barrier *Barrier) (isWaiting bool, err error) {
	isWaiting, err = p.barriers.enqueue(kind, barrier)
	if isWaiting {
		for _, link := range p.sequencer.links.list() {
			link.wakeSender()
		}
	}
	return isWaiting, err
}

// barrierKind selects a queue. A confirmation must not wait behind a flush.
type barrierKind int

const (
	confirmBarrier barrierKind = iota
	flushBarrier
	barrierKindCount
)

// barrierSet holds the barriers that wait for secondaries.
type barrierSet struct {
	// lastTickets lets a link cover all barriers so far with one record per kind.
	lastTickets [barrierKindCount]atomic.Uint64

	mutex    sync.Mutex
	epoch    control.Epoch
	isClosed bool
	queues   [barrierKindCount]quorum.Queue[*replicator, *Barrier]
}

func (s *barrierSet) enqueue(kind barrierKind, barrier *Barrier) (isWaiting bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return false, ErrNotPrimary
	}
	ticket, isWaiting := s.queues[kind].Enqueue(barrier)
	if isWaiting {
		s.lastTickets[kind].Store(uint64(ticket))
	}
	return isWaiting, nil
}

func (s *barrierSet) acknowledge(member *replicator, kind barrierKind, ticket quorum.Ticket, passed []*Barrier) []*Barrier {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queues[kind].Acknowledge(member, ticket, passed)
}

// addMember makes barriers wait for member for the rest of its epoch.
func (s *barrierSet) addMember(member *replicator) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if member.epoch == s.epoch {
		for kind := range s.queues {
			s.queues[kind].AddMember(member)
		}
	}
}

func (s *barrierSet) beginEpoch(epoch control.Epoch, members []*replicator) (passed []*Barrier) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.epoch = epoch
	return s.replaceMembersLocked(members)
}

// close returns the waiting barriers, and makes later ones fail.
func (s *barrierSet) close() []*Barrier {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	return s.replaceMembersLocked(nil)
}

func (s *barrierSet) replaceMembersLocked(members []*replicator) (released []*Barrier) {
	for kind := range s.queues {
		released = append(released, s.queues[kind].ReplaceMembers(members...)...)
	}
	return released
}
