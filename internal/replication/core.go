package replication

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
)

// CoreConfig configures NewCore.
type CoreConfig struct {
	Name string
	// Peers are the servers to ask when the disk is empty, and the members of a new cluster.
	Peers        []Member
	StateMachine StateMachine
	// InitialTerm, if not 0, is the first term of a new cluster.
	InitialTerm base.Term
	// SnapshotLogBytes is the amount of applied log that triggers a snapshot.
	SnapshotLogBytes uint64
	// RetainedEntryCount entries before a snapshot stay in memory for slow followers.
	RetainedEntryCount uint64
	// OpenSnapshot returns the state of a snapshot that was saved or received.
	OpenSnapshot func(base.Mark) (io.ReadCloser, error)
	// ObserveCommit, if not nil, receives the mark of committed entries before StateMachine does.
	ObserveCommit func(base.Mark)
	// Random must not repeat its sequence after a restart.
	Random *rand.Rand
	Logger *slog.Logger
}

// Message travels between two servers. It has exactly one body.
//
// The network may drop, duplicate and reorder messages, but must not deliver
// one from a server's earlier process after one from its later process. The
// receiver of a raft snapshot message must already have the snapshot's state.
type Message struct {
	From, To MemberID
	// History is the sender's. IsOutdated marks a sender whose release knows no history ids.
	History    base.History
	IsOutdated bool

	Raft            *pb.Message
	RecoveryRequest *RecoveryRequest
	RecoveryReply   *RecoveryReply
	Comparison      *Comparison
	// Stamp accompanies Raft.
	Stamp Stamp
}

// Output is the work that a Core returns to its driver.
type Output struct {
	// Messages may be sent at once.
	Messages []Message
	// Writes are stored in order. CompleteWrite is called for each.
	Writes []*Write
	// Snapshot, if not nil, is saved in the background, and passed to CompleteSnapshot.
	Snapshot *SnapshotTask
}

// Core is the replication protocol of one server. It is not safe for
// concurrent use. After any other calls, the driver calls Advance.
type Core struct {
	config CoreConfig
	id     MemberID

	// These accumulate until Advance.
	output           Output
	recoveryRequests []Message
	failure          error
	// isProbing is set by a reply to which raft may answer with an empty append; see isCommitNotice.
	isProbing bool

	// raft is nil until recovery has finished.
	raft     *raft.RawNode
	recovery *recovery
	// isFounder is set once an operator has told this process to found a cluster.
	isFounder    bool
	foreignPeers map[MemberID]*foreignPeerRecord
	// removedAddresses has the last RaftAddress of each member whose removal this process has applied.
	removedAddresses map[MemberID]string
	// leadership is set while this server leads and has applied an entry of its term.
	leadership *leadership
	election   electionTimer
	// storageLags is set while raft leads, which a hung disk may keep from becoming a leadership.
	storageLags map[MemberID]storageLag
	// round stamps a leader's messages. answeredRound is that of the last message from a leader.
	round, answeredRound Round
	conflict             conflict
	continuity           continuity

	// log holds the completed writes; submitted includes the pending ones.
	log               *raft.MemoryStorage
	submitted         logSummary
	pendingWriteCount int

	trustedTerm base.Term // See Status.TrustedTerm.

	applied EntryID
	members membership // As of applied.
	snapshotSchedule
}

// NewCore restores the state machine from disk. proof is the Proof of the last
// completed Write, or nil if it was lost.
func NewCore(config CoreConfig, disk DiskState, proof *Proof) (*Core, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Core{config: config, id: NewMemberID(config.Name), log: raft.NewMemoryStorage(), foreignPeers: map[MemberID]*foreignPeerRecord{}}
	c.removedAddresses, c.continuity, c.trustedTerm = map[MemberID]string{}, newContinuity(disk.MayLackEntries), disk.TrustedTerm
	c.round = 1 // The zero Stamp confirms nothing.
	if err := c.loadDisk(disk); err != nil {
		return nil, err
	}
	if proof != nil && !c.isBlank() && !c.getHistory().Includes(proof.History) {
		proof = nil // It describes another disk.
	}
	if proof == nil || !c.submitted.buildProof().covers(*proof) {
		c.startRecovery(proof)
		return c, nil
	}
	c.recovery = c.newRecovery(nil)
	c.recovery.isFinished = true
	return c, c.startRaft()
}

func (c *Core) loadDisk(disk DiskState) error {
	if snapshotIndex := disk.Snapshot.GetMetadata().GetIndex(); disk.HardState.GetCommit() < snapshotIndex { // See abandonLog.
		disk.HardState = &pb.HardState{Term: new(disk.HardState.GetTerm()), Vote: new(disk.HardState.GetVote()), Commit: &snapshotIndex}
	}
	write := &Write{
		HardState: disk.HardState, VoteFloor: &disk.VoteFloor, History: &disk.History,
		Snapshot: disk.Snapshot, ReplacesLog: disk.Snapshot != nil, Entries: disk.Entries,
	}
	if err := c.submitted.recordWrite(write); err != nil {
		return err
	}
	if err := c.updateLog(write); err != nil {
		return err
	}
	committedCount := disk.HardState.GetCommit() - c.applied.Index
	if committedCount > uint64(len(disk.Entries)) {
		return fmt.Errorf("commit index %d is outside the log, which ends at %d", disk.HardState.GetCommit(), c.submitted.lastEntry.Index)
	}
	err := c.applyEntries(disk.Entries[:committedCount])
	c.storeRecordedHistory()
	return err
}

// raftStorage starts raft at the applied membership instead of the snapshot's.
type raftStorage struct {
	*raft.MemoryStorage
	confState *pb.ConfState
}

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hardState, _, err := s.MemoryStorage.InitialState()
	return hardState, s.confState, err
}

func (c *Core) startRaft() (err error) {
	c.election = electionTimer{term: c.submitted.hardState.GetTerm()}
	c.election.scheduleCampaign(c.config.Random)
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(c.id),
		ElectionTick:              quorumTimeoutTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   raftStorage{c.log, c.members.buildConfState()},
		Applied:                   c.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             1 << 20,
		MaxInflightMsgs:           512,
		MaxInflightBytes:          32 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    libraryLogger{c.config.Logger},
	})
	return err
}

// Tick advances the logical clock by TickInterval.
func (c *Core) Tick() {
	c.tickForeignPeers()
	c.tickConflict()
	c.tickContinuity()
	if c.isPollingPeers() {
		c.tickRecovery()
	}
	switch {
	case c.raft == nil:
	case c.raft.BasicStatus().RaftState == raft.StateLeader:
		c.raft.Tick()
		c.tickStorageLags()
		c.tickLeadership()
	default:
		c.storageLags = nil
		c.tickElection()
	}
}

// Step processes a message from another server.
func (c *Core) Step(message Message) {
	isAccepted := c.checkSender(message)
	switch {
	case message.IsOutdated:
	case message.RecoveryRequest != nil:
		c.recoveryRequests = append(c.recoveryRequests, message)
	case message.RecoveryReply != nil:
		c.acceptRecoveryReply(message.From, *message.RecoveryReply)
	case !isAccepted:
	case message.Comparison != nil:
		c.stepComparison(message.From, *message.Comparison)
	case c.raft != nil:
		c.stepRaft(message)
	}
}

func (c *Core) stepRaft(received Message) {
	message := received.Raft
	if message.GetType() == pb.MsgApp && c.pendingWriteCount >= maxPendingWriteCount {
		return // The leader repeats it once the disk has resumed.
	}
	if c.isBelowVoteFloor(message) {
		return
	}
	if message.GetType() == pb.MsgPreVote || message.GetType() == pb.MsgVote {
		c.announceTrust(received.From)
	}
	if !c.admitMessage(received) {
		return
	}
	if c.revealsLostEntries(received) {
		c.startRecovery(nil)
		return
	}
	message = c.removeUnprovenCommit(received)
	c.isProbing = c.isProbing || message.GetType() == pb.MsgHeartbeatResp || message.GetReject()
	// Raft rejects only messages that have no effect, such as a reply from a removed member.
	_ = c.raft.Step(message)
	c.observeMessage(message)
}

// Advance applies committed entries, runs the callbacks of finished requests,
// and returns the accumulated work. An error is fatal.
func (c *Core) Advance() (Output, error) {
	c.drainRaft()
	for _, message := range c.recoveryRequests {
		c.answerRecoveryRequest(message)
		c.drainRaft()
	}
	c.storeRecordedHistory()
	c.answerDeferredComparisons()
	c.startSnapshotIfDue()
	c.round++
	output := c.output
	c.output, c.recoveryRequests, c.isProbing = Output{}, nil, false
	return output, c.failure
}

func (c *Core) drainRaft() {
	for c.raft != nil && c.failure == nil {
		if c.submitRequests(); !c.raft.HasReady() {
			return
		}
		c.handleReady(c.raft.Ready())
	}
}

func (c *Core) handleReady(ready raft.Ready) {
	// The Write comes first, since the stamps of the other messages need the hashes of its entries.
	var voteRequests []*pb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case pb.MsgVote:
			// Raft allows sending these at once, but the others' votes could then elect this server before
			// its term is durable. After a crash it could win that term again, with a different log.
			voteRequests = append(voteRequests, message)
		case pb.MsgStorageAppend: // It follows the messages to other servers, and every campaign causes one.
			c.submitWrite(newWrite(ready, append(voteRequests, message.GetResponses()...)))
		}
	}
	for _, message := range ready.Messages {
		switch message.GetType() {
		case pb.MsgVote, pb.MsgStorageAppend:
		case pb.MsgStorageApply:
			c.failure = cmp.Or(c.failure, c.applyEntries(message.GetEntries()))
			c.routeMessages(Stamp{}, message.GetResponses()...)
		default:
			c.routeMessages(c.newResponseStamp(), message)
		}
	}
	if c.leadership != nil {
		c.leadership.completeReads(ready.ReadStates, c.applied.Index)
	}
}

func (c *Core) routeMessages(responseStamp Stamp, messages ...*pb.Message) {
	for _, message := range messages {
		switch recipient := MemberID(message.GetTo()); {
		case recipient == c.id:
			_ = c.raft.Step(message) // Fails only once this server is removed.
			c.observeMessage(message)
		case message.GetType() == pb.MsgSnap && !isSnapshotMember(message.GetSnapshot(), recipient):
			c.isSnapshotRequired = true
			c.ReportSnapshotSent(recipient, false)
		case !c.isCommitNotice(message):
			c.sendMessage(Message{To: recipient, Raft: message, Stamp: c.selectStamp(message, responseStamp)})
		}
	}
}

// isCommitNotice reports whether message only advances a follower's commit index.
// Dropping those halves the traffic. The next append or heartbeat has the index too,
// except after a membership change that removes the sender or the recipient.
func (c *Core) isCommitNotice(message *pb.Message) bool {
	return message.GetType() == pb.MsgApp && len(message.GetEntries()) == 0 && !c.isProbing &&
		c.leadership != nil && c.leadership.completeMembershipChange == nil
}

func (c *Core) sendMessage(message Message) {
	message.From, message.History = c.id, c.getHistory()
	c.output.Messages = append(c.output.Messages, message)
}

func (c *Core) applyEntries(entries []*pb.Entry) error {
	if len(entries) > 0 && c.config.ObserveCommit != nil {
		c.config.ObserveCommit(c.submitted.chain.getMark(entries[len(entries)-1].GetIndex()))
	}
	results := applyCommands(c.config.StateMachine, entries)
	for _, entry := range entries {
		c.applied = identifyEntry(entry)
		c.logBytes += uint64(len(entry.GetData())) + entryOverheadBytes
		switch {
		case entry.GetType() == pb.EntryConfChange:
			if err := c.applyMembershipChange(entry); err != nil {
				return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
			}
		case isCommand(entry):
			if c.leadership != nil {
				c.leadership.completeProposal(len(entry.GetData()), results[0])
			}
			results = results[1:]
		}
	}
	return nil
}

// Status returns this server's view of the cluster.
func (c *Core) Status() Status {
	status := Status{
		Role: RoleRecovering, Term: base.Term(c.submitted.hardState.GetTerm()),
		AppliedIndex: c.applied.Index, SnapshotIndex: c.submitted.snapshotIndex, TrustedTerm: c.trustedTerm,
		Members: c.describeMembers(), History: c.getHistory(), ForeignPeers: c.listForeignPeers(), Conflict: c.describeConflict(),
	}
	if c.raft == nil {
		status.Recovery = new(c.describeRecovery())
		return status
	}
	leader, _ := c.members.find(MemberID(c.raft.BasicStatus().Lead))
	status.Leader = leader.Member
	switch self, _ := c.members.find(c.id); {
	case c.leadership != nil:
		status.Role = RoleLeader
	case self.IsVoter && c.hasReachedVoteFloor():
		status.Role = RoleFollower
	default:
		status.Role = RoleLearner
	}
	return status
}
