package replication

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

// maxCaughtUpLag is the number of entries by which a caught-up member may trail the leader.
const maxCaughtUpLag = 4096

// MemberID is a member's raft identifier.
type MemberID uint64

// placeholderID belongs to no name.
const placeholderID MemberID = 1 << 63

// NewMemberID derives an identifier from a name, so that a server with an empty disk knows its own.
func NewMemberID(name string) MemberID {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return MemberID(hash.Sum64()>>2 + 1) // Raft reserves 0 and the largest values.
}

func (m Member) id() MemberID { return NewMemberID(m.Name) }

// memberRecord is the replicated state of a member.
type memberRecord struct {
	Member
	IsVoter bool `json:"is_voter"`
	// RecoveryNonce is that of the last RecoveryRequest that a leader admitted.
	RecoveryNonce uint64 `json:"recovery_nonce,omitempty"`
	// FormerAddresses are the RaftAddresses of the removed machines with this name, which are neither dialed nor heard. Release 0.4.0 drops them.
	FormerAddresses []string `json:"former_addresses,omitempty"`
}

// membership is an immutable list of members, sorted by name. Snapshots and
// membership entries carry the whole list.
type membership []memberRecord

func newInitialMembership(peers []Member) (members membership) {
	for _, peer := range peers {
		members = members.withRecord(memberRecord{Member: peer, IsVoter: true})
	}
	return members
}

func (m membership) find(id MemberID) (memberRecord, bool) {
	for _, record := range m {
		if record.id() == id {
			return record, true
		}
	}
	return memberRecord{}, false
}

// isRemovedMachine reports whether member has the name of a present one, and the address of a removed one.
func (m membership) isRemovedMachine(member Member) bool {
	record, _ := m.find(member.id())
	return slices.Contains(record.FormerAddresses, member.RaftAddress)
}

func (m membership) withoutMember(id MemberID) membership {
	return slices.DeleteFunc(slices.Clone(m), func(record memberRecord) bool { return record.id() == id })
}

func (m membership) withRecord(record memberRecord) membership {
	members := append(m.withoutMember(record.id()), record)
	slices.SortFunc(members, func(first, second memberRecord) int { return strings.Compare(first.Name, second.Name) })
	return members
}

func (m membership) buildConfState() *pb.ConfState {
	confState := pb.EnsureConfState(nil)
	for _, record := range m {
		if record.IsVoter {
			confState.Voters = append(confState.Voters, uint64(record.id()))
		} else {
			confState.Learners = append(confState.Learners, uint64(record.id()))
		}
	}
	return confState
}

func (m membership) encode() []byte {
	encoded, _ := json.Marshal(m) // Strings, integers and booleans always encode.
	return encoded
}

func decodeMembership(encoded []byte) (members membership, err error) {
	if err := json.Unmarshal(encoded, &members); err != nil {
		return nil, fmt.Errorf("decode membership: %w", err)
	}
	return members, nil
}

func decodeMembershipChange(entry *pb.Entry) (*pb.ConfChange, membership, error) {
	change := new(pb.ConfChange)
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, nil, fmt.Errorf("decode membership change: %w", err)
	}
	members, err := decodeMembership(change.GetContext())
	return change, members, err
}

// AddMember adds a learner, which the leader promotes once it has caught up.
// For an existing member it updates the addresses. It calls complete once.
func (c *Core) AddMember(member Member, complete func(error), formerAddresses ...string) {
	if member.Name == "" || member.RaftAddress == "" {
		complete(errors.New("a member needs a name and a raft address"))
		return
	}
	changeType := pb.ConfChangeAddLearnerNode
	record, exists := c.members.find(member.id())
	if exists {
		changeType = pb.ConfChangeUpdateNode
	}
	record.Member = member
	formerAddresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(record.FormerAddresses, formerAddresses))))
	record.FormerAddresses = slices.DeleteFunc(formerAddresses, func(address string) bool { return address == member.RaftAddress })
	c.proposeMembership(changeType, member.id(), c.members.withRecord(record), complete)
}

// RemoveMember removes a member, which may be the leader itself. It calls complete once.
func (c *Core) RemoveMember(name string, complete func(error)) {
	if _, err := c.checkRemoval(name, 0); err != nil {
		complete(err)
		return
	}
	c.proposeMembership(pb.ConfChangeRemoveNode, NewMemberID(name), c.members.withoutMember(NewMemberID(name)), complete)
}

// checkRemoval fails unless a quorum of the voters other than name is caught up. It reports whether such a quorum has stored the entry at index.
func (c *Core) checkRemoval(name string, index uint64) (isStored bool, err error) {
	_, exists := c.members.find(NewMemberID(name))
	voterCount, caughtUpCount, storedCount := 0, 0, 0
	for _, member := range c.describeMembers() {
		if member.IsVoter && member.Name != name {
			voterCount++
			if member.IsCaughtUp {
				caughtUpCount++
			}
			if member.IsCaughtUp && member.MatchIndex >= index {
				storedCount++
			}
		}
	}
	switch {
	case c.leadership == nil:
		return false, ErrNotLeader
	case !exists:
		return false, fmt.Errorf("server %q is not a member", name)
	case caughtUpCount <= voterCount/2:
		return false, fmt.Errorf("removing server %q would leave no quorum: %d of the other %d voters are caught up", name, caughtUpCount, voterCount)
	default:
		return storedCount > voterCount/2, nil
	}
}

// proposeUnchangedMembership replicates an entry that has no effect in any release.
func (c *Core) proposeUnchangedMembership(complete func(error)) {
	c.proposeMembership(pb.ConfChangeUpdateNode, c.id, c.members, complete)
}

func (c *Core) proposeMembership(changeType pb.ConfChangeType, id MemberID, members membership, complete func(error)) {
	if c.raft != nil {
		c.refreshLeadership()
	}
	change := &pb.ConfChange{Type: changeType.Enum(), NodeId: new(uint64(id)), Context: members.encode()}
	switch l := c.leadership; {
	case l == nil:
		complete(ErrNotLeader)
	case l.completeMembershipChange != nil || c.raft.ProposeConfChange(change) != nil:
		complete(ErrMembershipBusy)
	default:
		l.completeMembershipChange = complete
	}
}

// ignoreResult completes a request that no caller waits for.
func ignoreResult(error) {}

func (c *Core) applyMembershipChange(entry *pb.Entry) error {
	change, members, err := decodeMembershipChange(entry)
	if err != nil {
		return err
	}
	id := MemberID(change.GetNodeId())
	previous, _ := c.members.find(id)
	current, _ := members.find(id)
	c.members = members
	if change.GetType() == pb.ConfChangeRemoveNode {
		c.removedAddresses[id] = previous.RaftAddress
	}
	if c.raft == nil {
		return nil
	}
	if change.GetType() == pb.ConfChangeAddLearnerNode {
		c.replaceRemovedPeer(current.Member)
	}
	c.raft.ApplyConfChange(change)
	if l := c.leadership; l != nil {
		if current.RecoveryNonce == previous.RecoveryNonce || change.GetType() != pb.ConfChangeUpdateNode {
			c.config.Logger.Info("membership changed", "server", cmp.Or(current.Name, previous.Name), "change", change.GetType())
		} else {
			c.resetProgress(current)
		}
		if len(l.readBatches) > 0 {
			c.ReadIndex(ignoreResult) // Raft confirms a read only at a heartbeat response, which a sole voter never gets.
		}
		complete := l.completeMembershipChange
		l.completeMembershipChange = nil
		complete(nil)
	}
	return nil
}

// replaceRemovedPeer follows the addition of member while this process runs. If the configuration that it read at
// its start describes the removed machine of that name, it must no longer override the replicated addresses.
// Only a removal before cluster version 8 needs this, since that gives no FormerAddresses.
func (c *Core) replaceRemovedPeer(member Member) {
	index := slices.IndexFunc(c.config.Peers, func(peer Member) bool {
		return peer.Name == member.Name && peer.RaftAddress == c.removedAddresses[member.id()]
	})
	if index >= 0 && member.id() != c.id {
		c.config.Peers = slices.Clone(c.config.Peers)
		c.config.Peers[index] = member
	}
}

// resetProgress makes the leader's raft forget what member acknowledged with
// its previous disk. Raft can do that only by removing the member and adding
// it again. A placeholder voter keeps the quorum from shrinking in between.
func (c *Core) resetProgress(member memberRecord) {
	applyChange := func(changeType pb.ConfChangeType, id MemberID) {
		c.raft.ApplyConfChange(&pb.ConfChange{Type: changeType.Enum(), NodeId: new(uint64(id))})
	}
	applyChange(pb.ConfChangeAddNode, placeholderID)
	applyChange(pb.ConfChangeRemoveNode, member.id())
	applyChange(pb.ConfChangeAddLearnerNode, member.id())
	if member.IsVoter {
		applyChange(pb.ConfChangeAddNode, member.id())
	}
	applyChange(pb.ConfChangeRemoveNode, placeholderID)
}

func (c *Core) promoteLearner() {
	for index, member := range c.describeMembers() {
		if !member.IsVoter && member.IsCaughtUp {
			record := c.members[index]
			record.IsVoter = true
			c.proposeMembership(pb.ConfChangeAddNode, record.id(), c.members.withRecord(record), ignoreResult)
			return
		}
	}
}

// adoptConfiguredAddresses records the addresses of a member that has moved. The
// transport dials the configured address, so a member that is caught up answers there.
func (c *Core) adoptConfiguredAddresses() {
	for _, member := range c.describeMembers() {
		for _, configured := range c.config.Peers {
			if member.IsCaughtUp && configured.Name == member.Name && configured.RaftAddress != member.RaftAddress && !c.members.isRemovedMachine(configured) {
				c.AddMember(configured, ignoreResult)
				return
			}
		}
	}
}

// TransferLeadership starts handing the leadership to the most up-to-date other voter.
func (c *Core) TransferLeadership() error {
	if c.leadership == nil {
		return ErrNotLeader
	}
	var successor MemberStatus
	for _, member := range c.describeMembers() {
		if member.IsVoter && member.IsCaughtUp && member.id() != c.id && member.MatchIndex >= successor.MatchIndex {
			successor = member
		}
	}
	if !successor.IsVoter {
		return errors.New("no other voter is caught up")
	}
	c.raft.TransferLeader(uint64(successor.id()))
	return nil
}

func (c *Core) describeMembers() []MemberStatus {
	statuses := make([]MemberStatus, len(c.members))
	for index, record := range c.members {
		statuses[index] = MemberStatus{Member: record.Member, IsVoter: record.IsVoter}
	}
	if c.leadership == nil {
		return statuses
	}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		for index := range statuses {
			if status := &statuses[index]; status.id() == MemberID(id) {
				status.MatchIndex = progress.Match
				status.IsCaughtUp = progress.State == tracker.StateReplicate &&
					progress.Match+maxCaughtUpLag >= c.applied.Index && c.storageLags[status.id()].tickCount < maxFollowerLagTicks &&
					c.leadership.silentTicks[status.id()] < quorumTimeoutTicks
			}
		}
	})
	return statuses
}
