package replication

import (
	"cmp"
	"errors"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
)

// maxPendingWriteCount bounds the memory of a follower whose disk is stalled. Raft answers each of
// its heartbeat responses with an append, which causes a Write even if it has no entries.
const maxPendingWriteCount = 4096

// EntryID identifies a log entry.
type EntryID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// logPosition is an entry, or the metadata of a snapshot.
type logPosition interface {
	GetTerm() uint64
	GetIndex() uint64
}

func identifyEntry(entry logPosition) EntryID {
	return EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// isBefore reports whether a log that ends at id is less up to date than one that ends at other (Raft §5.4.1).
func (id EntryID) isBefore(other EntryID) bool {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Index, other.Index)) < 0
}

func selectLatest(first, second EntryID) EntryID {
	if first.isBefore(second) {
		return second
	}
	return first
}

// DiskState is the result of all stored Writes. The zero value is an empty disk.
type DiskState struct {
	// History is that of the log. It is stored with the first HardState.
	History   base.History
	HardState *pb.HardState
	// VoteFloor is the least up-to-date log that this server may vote for.
	VoteFloor EntryID
	// TrustedTerm is that of Status.
	TrustedTerm base.Term
	// MayLackEntries is set from the return with an empty or old disk until a leader has verified its log with the replicas.
	MayLackEntries bool
	// Snapshot carries the membership and the hash chain as its data. The state is stored apart, under its mark.
	Snapshot *pb.Snapshot
	// Entries follow Snapshot.
	Entries []*pb.Entry
}

// Write is one atomic change of a DiskState. Zero fields are unchanged.
type Write struct {
	History        *base.History
	HardState      *pb.HardState
	VoteFloor      *EntryID
	TrustedTerm    base.Term
	MayLackEntries *bool
	// Snapshot removes the entries up to its index, or all if ReplacesLog is set.
	Snapshot    *pb.Snapshot
	ReplacesLog bool
	// Entries replace those at and after the index of the first.
	Entries []*pb.Entry
	// MustSync requires this and all earlier Writes to be durable, and then
	// Proof to be recorded, before CompleteWrite.
	MustSync bool
	Proof    Proof

	responses     []*pb.Message
	responseStamp Stamp
	endsRecovery  bool
	lowersFloor   bool
	// complete, if not nil, is called by CompleteWrite.
	complete func(error)
}

// RelaxProof returns what must replace the recorded Proof before w is stored, or nil. If a crash left the
// higher vote floor in the Proof and the lower one on the disk, the server would take its disk for an old one.
func (w *Write) RelaxProof(getRecorded func() *Proof) *Proof {
	if !w.lowersFloor {
		return nil
	}
	recorded := getRecorded()
	if recorded == nil || !w.Proof.LastEntry.isBefore(recorded.LastEntry) {
		return nil
	}
	relaxed := *recorded
	relaxed.LastEntry = w.Proof.LastEntry
	return &relaxed
}

// isAwaited is false for a Write that only advances the commit index.
func (w *Write) isAwaited() bool {
	return w.MustSync || w.Snapshot != nil || len(w.responses) > 0 || w.endsRecovery
}

// Proof summarizes what a server has promised to others. It is kept in memory
// that outlives the process, apart from the disk, so that a restarted server
// can tell a current disk from an old copy (safety rule 13).
type Proof struct {
	Term, Vote uint64
	// LastEntry is the later of the end of the log and the vote floor.
	LastEntry EntryID
	History   base.HistoryID
}

// covers reports whether a disk in state p keeps every promise of earlier.
func (p Proof) covers(earlier Proof) bool {
	keepsVote := p.Term > earlier.Term || p.Term == earlier.Term && (earlier.Vote == raft.None || p.Vote == earlier.Vote)
	return keepsVote && !p.LastEntry.isBefore(earlier.LastEntry)
}

// logSummary describes the disk as it will be after a sequence of Writes.
type logSummary struct {
	history       base.History
	hardState     *pb.HardState
	voteFloor     EntryID
	lastEntry     EntryID
	snapshotIndex uint64
	chain         hashChain
	// members is the last membership in the log, committed or not.
	members membership
}

func (s *logSummary) buildProof() Proof {
	return Proof{Term: s.hardState.GetTerm(), Vote: s.hardState.GetVote(), LastEntry: selectLatest(s.lastEntry, s.voteFloor), History: s.history.ID}
}

func (s *logSummary) recordWrite(write *Write) (err error) {
	s.history = *cmp.Or(write.History, &s.history)
	s.hardState = cmp.Or(write.HardState, s.hardState)
	s.voteFloor = *cmp.Or(write.VoteFloor, &s.voteFloor)
	s.snapshotIndex = max(s.snapshotIndex, write.Snapshot.GetMetadata().GetIndex())
	if write.ReplacesLog {
		s.lastEntry = identifyEntry(write.Snapshot.GetMetadata())
		s.members, err = decodeSnapshotMembership(write.Snapshot)
		if err == nil {
			s.chain, err = decodeSnapshotChain(write.Snapshot)
		}
		if err != nil {
			return err
		}
	}
	for _, entry := range write.Entries {
		s.lastEntry = identifyEntry(entry)
		s.chain.recordEntry(entry)
		if entry.GetType() == pb.EntryConfChange {
			if _, s.members, err = decodeMembershipChange(entry); err != nil {
				return err
			}
		}
	}
	return nil
}

func newWrite(ready raft.Ready, responses []*pb.Message) *Write {
	hasSnapshot := ready.Snapshot != nil
	return &Write{
		HardState: ready.HardState, Snapshot: ready.Snapshot, ReplacesLog: hasSnapshot, Entries: ready.Entries,
		MustSync: ready.MustSync || hasSnapshot, responses: responses,
	}
}

func (c *Core) submitWrite(write *Write) {
	c.failure = cmp.Or(c.failure, c.submitted.recordWrite(write))
	write.Proof, write.responseStamp = c.submitted.buildProof(), c.newResponseStamp()
	c.pendingWriteCount++
	c.output.Writes = append(c.output.Writes, write)
}

// syncCommitIndex calls complete once a commit index that covers every applied entry is durable.
func (c *Core) syncCommitIndex(complete func(error)) {
	c.submitWrite(&Write{HardState: c.submitted.hardState, MustSync: true, complete: complete})
}

// CompleteWrite reports that the oldest pending Write is stored. An error is fatal.
func (c *Core) CompleteWrite(write *Write) error {
	c.pendingWriteCount--
	if err := c.updateLog(write); err != nil {
		return err
	}
	if write.complete != nil {
		write.complete(nil)
	}
	if c.raft != nil {
		c.routeMessages(write.responseStamp, write.responses...)
	} else if write.endsRecovery {
		return c.startRaft()
	}
	return nil
}

func (c *Core) updateLog(write *Write) (err error) {
	if write.ReplacesLog {
		err = c.restoreSnapshot(write.Snapshot)
	} else if write.Snapshot != nil {
		err = c.compactLog(write.Snapshot)
	}
	if err != nil {
		return err
	}
	if write.HardState != nil {
		err = c.log.SetHardState(write.HardState)
	}
	return errors.Join(err, c.log.Append(write.Entries))
}
