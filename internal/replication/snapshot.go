package replication

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
)

// entryOverheadBytes approximates the memory of a log entry without its command.
const entryOverheadBytes = 128

// maxReplayTime bounds the work that a restart repeats. A short command can take long to apply.
const maxReplayTime = 20 * time.Second

// SnapshotTask asks the driver to save State durably under Mark.
type SnapshotTask struct {
	Mark  base.Mark
	State io.WriterTo

	write *Write // Follows the saved state to the disk.
}

// snapshotSchedule decides when to compact the log. The log may grow to a
// quarter of the last snapshot, which bounds write amplification for a large
// state and replay time for a small one.
type snapshotSchedule struct {
	logBytes           uint64        // Applied since the last snapshot.
	workTime           time.Duration // Spent since the last snapshot.
	snapshotBytes      uint64
	isSnapshotRequired bool // The last snapshot predates a member that needs it.
	isSnapshotDamaged  bool // The last snapshot's state is unreadable. One at the same index replaces it.
	isSnapshotRunning  bool
}

// AddWorkTime reports how long a call of Advance took.
func (c *Core) AddWorkTime(duration time.Duration) { c.workTime += duration }

func (c *Core) startSnapshotIfDue() {
	isDue := c.isSnapshotRequired || c.workTime >= maxReplayTime || c.logBytes >= max(c.config.SnapshotLogBytes, c.snapshotBytes/4)
	isDue = isDue && c.applied.Index > c.submitted.snapshotIndex || c.isSnapshotDamaged && c.applied.Index >= c.submitted.snapshotIndex
	if isDue && c.raft != nil && !c.isSnapshotRunning {
		snapshot, chain := newSnapshot(c.applied, c.members), c.selectRetainedLinks(c.applied.Index, c.applied.Index)
		snapshot.Data = chain.appendTo(snapshot.Data)
		c.startSnapshot(&Write{Snapshot: snapshot, MustSync: true})
	}
}

func (c *Core) startSnapshot(write *Write) {
	c.logBytes, c.workTime, c.isSnapshotDamaged, c.isSnapshotRunning = 0, 0, false, true
	mark := c.submitted.chain.getMark(write.Snapshot.GetMetadata().GetIndex())
	c.output.Snapshot = &SnapshotTask{Mark: mark, State: c.config.StateMachine.Snapshot(), write: write}
}

// IdentifySnapshot returns the mark of the last entry of snapshot, under which its state is stored.
func IdentifySnapshot(snapshot *pb.Snapshot) (base.Mark, error) {
	chain, err := decodeSnapshotChain(snapshot)
	return chain.getMark(snapshot.GetMetadata().GetIndex()), err
}

// CompleteSnapshot reports that task's state is durable and took size bytes.
func (c *Core) CompleteSnapshot(task *SnapshotTask, size int64) {
	c.snapshotBytes, c.isSnapshotRunning = uint64(size), false
	if task.Mark.Index > c.submitted.snapshotIndex {
		c.submitWrite(task.write)
	}
}

// ReportSnapshotSent must follow every raft snapshot message in an Output.
func (c *Core) ReportSnapshotSent(recipient MemberID, isDelivered bool) {
	status := raft.SnapshotFailure
	if isDelivered {
		status = raft.SnapshotFinish
	}
	if c.raft != nil {
		c.raft.ReportSnapshot(uint64(recipient), status)
	}
}

// ReportSnapshotDamaged reports that the state saved under mark is missing or corrupt.
func (c *Core) ReportSnapshotDamaged(mark base.Mark) {
	if mark.Index == c.submitted.snapshotIndex && !c.isSnapshotRunning {
		c.isSnapshotDamaged = true
	}
}

func newSnapshot(id EntryID, members membership) *pb.Snapshot {
	return &pb.Snapshot{
		Data:     members.encode(),
		Metadata: &pb.SnapshotMetadata{Term: new(id.Term), Index: new(id.Index), ConfState: members.buildConfState()},
	}
}

// isSnapshotMember reports whether id is in the membership of snapshot; otherwise its raft would refuse it.
func isSnapshotMember(snapshot *pb.Snapshot, id MemberID) bool {
	confState := snapshot.GetMetadata().GetConfState()
	return slices.Contains(confState.GetVoters(), uint64(id)) || slices.Contains(confState.GetLearners(), uint64(id))
}

func (c *Core) compactLog(snapshot *pb.Snapshot) error {
	c.isSnapshotRequired = false
	index := snapshot.GetMetadata().GetIndex()
	c.submitted.chain = c.selectRetainedLinks(index, c.submitted.lastEntry.Index)
	if _, err := c.log.CreateSnapshot(index, snapshot.GetMetadata().GetConfState(), snapshot.GetData()); err != nil {
		return err
	}
	if err := c.log.Compact(index - min(index, c.config.RetainedEntryCount)); !errors.Is(err, raft.ErrCompacted) {
		return err
	}
	return nil
}

func (c *Core) restoreSnapshot(snapshot *pb.Snapshot) error {
	c.applied, c.logBytes = identifyEntry(snapshot.GetMetadata()), 0
	var state io.ReadCloser
	mark, err := IdentifySnapshot(snapshot)
	if err == nil {
		state, err = c.config.OpenSnapshot(mark)
	}
	if err == nil {
		err = errors.Join(c.config.StateMachine.Restore(state), state.Close())
	}
	if err == nil {
		c.members, err = decodeSnapshotMembership(snapshot)
	}
	if err != nil {
		return fmt.Errorf("restore snapshot %d: %w", c.applied.Index, err)
	}
	return c.log.ApplySnapshot(snapshot)
}
