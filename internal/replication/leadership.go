package replication

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	// MaxCommandSize is the size of the largest command, in bytes.
	MaxCommandSize = 16 << 20
	// maxUnappliedBytes bounds a leader's proposals in progress.
	maxUnappliedBytes = 256 << 20
)

// leadership is the requests in progress during one term as leader.
//
// A leader never overwrites its own log, and it accepts proposals only after
// applying all entries of earlier terms. Commands are therefore applied in
// exactly the order of proposals, and need no identifier. The callbacks that
// remain when the term ends are failed.
type leadership struct {
	term uint64

	proposals      []func(result any, err error)
	queuedEntries  []*pb.Entry // Of the last proposals; not yet given to raft.
	unappliedBytes int

	// readBatches are in order of sequence. Only the last can be unsubmitted.
	readBatches           []readBatch
	submittedReadSequence uint64

	// completeMembershipChange is set while a change is in progress.
	completeMembershipChange func(error)
	silentTicks              map[MemberID]int

	hasQueuedOrigin bool
	confirmations   map[MemberID]confirmation
	comparisons     []deferredComparison // In order of round.
}

// readBatch is the reads that one round of heartbeats confirms.
type readBatch struct {
	sequence  uint64
	index     uint64 // The commit index when the round began; 0 until confirmed.
	callbacks []func(error)
}

// LeaderTerm returns the term in which this server accepts requests, as of the last Advance.
func (c *Core) LeaderTerm() (term base.Term, isLeader bool) {
	if c.leadership == nil {
		return 0, false
	}
	return base.Term(c.leadership.term), true
}

// Propose replicates command, which the caller must not modify afterwards, and
// calls complete once, with the result of StateMachine.Apply or an error.
func (c *Core) Propose(command []byte, complete func(result any, err error)) {
	switch l := c.leadership; {
	case l == nil:
		complete(nil, ErrNotLeader)
	case len(command) == 0 || len(command) > MaxCommandSize:
		complete(nil, fmt.Errorf("command size %d is not between 1 and %d bytes", len(command), MaxCommandSize))
	case bytes.Equal(command, chainOrigin):
		complete(nil, fmt.Errorf("command %q is reserved", command))
	case l.unappliedBytes > maxUnappliedBytes:
		complete(nil, ErrOverloaded)
	default:
		l.proposals = append(l.proposals, complete)
		l.queuedEntries = append(l.queuedEntries, &pb.Entry{Data: command})
		l.unappliedBytes += len(command) + entryOverheadBytes
	}
}

func (l *leadership) completeProposal(commandSize int, result any) {
	complete := l.proposals[0]
	l.proposals = l.proposals[1:]
	l.unappliedBytes -= commandSize + entryOverheadBytes
	complete(result, nil)
}

// ReadIndex calls complete once: with nil when the state machine reflects
// every command that any leader committed before the call, or with ErrNotLeader.
func (c *Core) ReadIndex(complete func(error)) {
	l := c.leadership
	if l == nil {
		complete(ErrNotLeader)
		return
	}
	if !l.hasUnsubmittedReads() {
		l.readBatches = append(l.readBatches, readBatch{sequence: l.submittedReadSequence + 1})
	}
	batch := &l.readBatches[len(l.readBatches)-1]
	batch.callbacks = append(batch.callbacks, complete)
}

func (l *leadership) hasUnsubmittedReads() bool {
	return len(l.readBatches) > 0 && l.readBatches[len(l.readBatches)-1].sequence > l.submittedReadSequence
}

func (l *leadership) completeReads(confirmations []raft.ReadState, appliedIndex uint64) {
	for _, confirmation := range confirmations {
		sequence := binary.BigEndian.Uint64(confirmation.RequestCtx)
		for index := 0; index < len(l.readBatches) && l.readBatches[index].sequence <= sequence; index++ {
			if batch := &l.readBatches[index]; batch.index == 0 {
				batch.index = confirmation.Index
			}
		}
	}
	for len(l.readBatches) > 0 && l.readBatches[0].index != 0 && l.readBatches[0].index <= appliedIndex {
		l.completeOldestReads(nil)
	}
}

func (l *leadership) completeOldestReads(err error) {
	batch := l.readBatches[0]
	l.readBatches = l.readBatches[1:]
	for _, complete := range batch.callbacks {
		complete(err)
	}
}

// submitRequests gives raft the queued proposals as one batch, and the queued reads as another.
func (c *Core) submitRequests() {
	c.refreshLeadership()
	l := c.leadership
	if l == nil {
		return
	}
	c.queueChainOrigin()
	if len(l.queuedEntries) > 0 {
		// Raft refuses proposals during a leadership transfer. They stay queued until it ends.
		if c.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(uint64(c.id)), Entries: l.queuedEntries}) == nil {
			l.queuedEntries = nil
		}
	}
	if l.hasUnsubmittedReads() {
		l.submittedReadSequence++
		c.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, l.submittedReadSequence))
	}
}

// refreshLeadership starts or ends c.leadership to agree with raft.
func (c *Core) refreshLeadership() {
	status := c.raft.BasicStatus()
	isLeader := status.RaftState == raft.StateLeader && status.GetTerm() == c.applied.Term
	if c.leadership != nil && (!isLeader || c.leadership.term != status.GetTerm()) {
		c.endLeadership()
	}
	if c.leadership == nil && isLeader {
		c.leadership = &leadership{term: status.GetTerm(), silentTicks: map[MemberID]int{}, confirmations: map[MemberID]confirmation{}}
		c.config.Logger.Info("became the leader", "term", status.GetTerm())
	}
}

func (c *Core) endLeadership() {
	l := c.leadership
	if l == nil {
		return
	}
	c.leadership = nil
	c.config.Logger.Info("lost the leadership", "term", l.term)
	for _, complete := range l.proposals {
		complete(nil, ErrLeadershipLost)
	}
	for len(l.readBatches) > 0 {
		l.completeOldestReads(ErrNotLeader)
	}
	if l.completeMembershipChange != nil {
		l.completeMembershipChange(ErrLeadershipLost)
	}
}

func (c *Core) tickLeadership() {
	if c.leadership == nil {
		return
	}
	for _, member := range c.members {
		c.leadership.silentTicks[member.id()]++
	}
	c.leadership.silentTicks[c.id] = 0
	c.promoteLearner()
	c.adoptConfiguredAddresses()
}
