package unit

import (
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/throttle/fairshare"
	"github.com/fencefs/fencefs/internal/unit/mirror"
)

// maxDrainWait keeps a session that waits for its turn answering pings, however slow the disk is.
const maxDrainWait = 200 * time.Millisecond

// writeShare is a session's share of the unit's flushes. Its sizes count from the session's start.
type writeShare struct {
	flow        fairshare.Flow // Used only by Execute, like countedSize.
	countedSize int64          // The part of writtenSize that flow knows.
	writtenSize atomic.Int64
	flushedSize atomic.Int64
}

// recordFlush notes that a flush has covered writtenSize. A lost race only causes an extra flush.
func (s *writeShare) recordFlush(writtenSize int64) {
	if writtenSize > s.flushedSize.Load() {
		s.flushedSize.Store(writtenSize)
	}
}

// yieldToOtherSessions flushes the writes of a flood before it may add more.
func (n *nexus) yieldToOtherSessions() {
	share := &n.share
	writtenSize := share.writtenSize.Load()
	if writtenSize == share.countedSize {
		return
	}
	addedSize := int(writtenSize - share.countedSize)
	share.countedSize = writtenSize
	// The leader's reuse records are no reason to slow a lone guest. Its copies take turns.
	if _, isLeader := n.permission.Load().key.LeaderTerm(); isLeader && addedSize <= 2*base.BlockSize {
		return
	}
	share.flow.Add(addedSize)
	mustDrain := share.flow.MustDrain(int(writtenSize - share.flushedSize.Load()))
	if !mustDrain {
		return
	}
	flushed := make(chan struct{})
	isComplete := n.unit.volume.Flush(&mirror.Barrier{OnComplete: func(err error) {
		n.unit.checkBarrierResult(err)
		close(flushed)
	}})
	if !isComplete {
		select {
		case <-flushed:
		case <-time.After(maxDrainWait):
		}
	}
	share.recordFlush(writtenSize)
	share.flow.MustDrain(0)
}
