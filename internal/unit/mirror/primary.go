package mirror

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/mirror/lineage"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// primary is the role of the primary, from its promotion until it resigns, over any number of epochs.
type primary struct {
	volume        *Volume
	branches      []lineage.Branch
	writer        *store.Writer
	sequencer     sequencer
	barriers      barrierSet
	issuedCounter atomic.Uint64 // Of the latest flush started.
	workers       sync.WaitGroup

	// Of the current epoch. They change under Volume.mutex.
	replicators []*replicator
	cancelEpoch context.CancelFunc
}

func newPrimary(v *Volume, branches []lineage.Branch) *primary {
	p := &primary{volume: v, branches: branches, cancelEpoch: func() {}}
	p.sequencer.store, p.sequencer.lastSequence = v.store, v.store.GetHead().Sequence
	p.writer = store.NewWriter(v.store, p.sequencer.appendChanges)
	p.issuedCounter.Store(uint64(v.store.FlushCounter()))
	return p
}

// getHighestNumber bounds the change numbers in source. A crash can keep a part of the record after the head.
func getHighestNumber(source store.Store) store.Sequence { return source.GetHead().Sequence + 1 }

// beginEpoch replaces the streams, and returns the barriers that no longer wait for anyone.
func (p *primary) beginEpoch(assignment control.MirrorAssignment) (passed []*Barrier) {
	p.cancelEpoch()
	ctx, cancel := context.WithCancel(context.Background())
	previous := p.replicators
	p.replicators, p.cancelEpoch = nil, cancel
	var members []*replicator
	for _, peer := range assignment.ListSecondaries() {
		r := newReplicator(p, assignment.Epoch, peer)
		index := slices.IndexFunc(previous, func(other *replicator) bool { return other.peer.Name == peer.Name })
		if index >= 0 {
			r.probation = previous[index].getNextProbation(peer.IsInSync, time.Now())
		}
		if peer.IsInSync {
			members = append(members, r)
		}
		p.replicators = append(p.replicators, r)
	}
	passed = p.barriers.beginEpoch(assignment.Epoch, members)
	for _, r := range p.replicators {
		p.workers.Go(func() { r.run(ctx) })
	}
	return passed
}

func (p *primary) getState() (state control.MirrorState, secondaries []control.SecondaryStatus) {
	state = control.MirrorAlone
	for _, r := range p.replicators {
		status := r.getStatus()
		secondaries = append(secondaries, status)
		if status.State == control.SecondaryLost {
			state = control.MirrorBlocked
		} else if status.State == control.SecondarySynchronized && state == control.MirrorAlone {
			state = control.MirrorSynchronized
		}
	}
	return state, secondaries
}

func (p *primary) end() {
	p.cancelEpoch()
	completeBarriers(p.barriers.close(), ErrNotPrimary)
	p.workers.Wait()
	p.sequencer.endRepairs()
}

// SendState queues the unit's state for the secondaries that have all flushed data.
func (v *Volume) SendState(state []byte) {
	for _, link := range v.primary.Load().sequencer.links.list() {
		if link.getPhase() >= phaseSharingState {
			link.enqueue(record{recordType: recordState, payload: state})
			link.wakeSender()
		}
	}
}
