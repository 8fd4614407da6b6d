// Package replication runs a deterministic state machine on several servers
// with etcd raft.
//
// Core is the protocol: it has no clock, goroutine or I/O, so a simulator can
// step it (see package replicationtest). Node drives a Core with a ticker, a
// Pebble log, snapshot files and a mutual-TLS transport.
package replication

import (
	"errors"
	"io"

	"github.com/fencefs/fencefs/internal/base"
)

// StateMachine is the replicated state. Its methods are called from one
// goroutine; it does its own locking against readers, and must not call back
// into this package.
type StateMachine interface {
	// Apply executes commands that were committed together, in order, and returns one result
	// for each, which goes to its proposer. It may retain commands but must not modify them.
	Apply(commands ...[]byte) (results []any)
	// Snapshot cheaply captures the state. The capture is written later, from
	// another goroutine, while Apply continues.
	Snapshot() io.WriterTo
	// Restore replaces the state with one that a Snapshot wrote.
	Restore(snapshot io.Reader) error
	// GetClusterVersion returns the version of the state. The log is hashed from version 2 on.
	GetClusterVersion() base.ClusterVersion
	// ListMarkWindows returns the indexes that each unit's mark may have.
	ListMarkWindows() map[base.UnitID]base.MarkWindow
}

// Member is one server of the cluster.
type Member struct {
	// Name identifies the server, and is the common name of its certificate.
	Name string `json:"name"`
	// RaftAddress is where the server accepts replication connections.
	RaftAddress string `json:"raft_address"`
	// NFSAddress and AdminAddress are carried for leader discovery.
	NFSAddress   string `json:"nfs_address,omitempty"`
	AdminAddress string `json:"admin_address,omitempty"`
}

// Role is a server's part in the protocol.
type Role string

const (
	// RoleRecovering is a server that cannot prove its disk current, and
	// neither votes nor acknowledges until the other servers have answered it.
	RoleRecovering Role = "recovering"
	// RoleLearner is a server that is catching up, after it was added or recovered.
	RoleLearner Role = "learner"
	// RoleFollower is a voter that does not lead.
	RoleFollower Role = "follower"
	// RoleLeader is a leader that has applied every entry of earlier terms.
	RoleLeader Role = "leader"
)

// Status is one server's view of the cluster.
type Status struct {
	Role Role      `json:"role"`
	Term base.Term `json:"term"`
	// Leader is the zero Member while no leader is known.
	Leader        Member         `json:"leader"`
	AppliedIndex  uint64         `json:"applied_index"`
	SnapshotIndex uint64         `json:"snapshot_index"`
	Members       []MemberStatus `json:"members"`
	History       base.History   `json:"history"`
	ForeignPeers  []ForeignPeer  `json:"foreign_peers,omitempty"`
	// TrustedTerm is the latest term in which this server, or one that it has asked for a vote, has had a TrustDisk.
	TrustedTerm base.Term `json:"trusted_term,omitempty"`
	// Recovery is nil unless Role is RoleRecovering.
	Recovery *RecoveryStatus `json:"recovery,omitempty"`
	// Conflict is nil unless a server has been reverted.
	Conflict *ConflictStatus `json:"conflict,omitempty"`
}

// MemberStatus describes one member. Only a leader fills MatchIndex and IsCaughtUp.
type MemberStatus struct {
	Member
	IsVoter    bool   `json:"is_voter"`
	MatchIndex uint64 `json:"match_index"`
	// IsCaughtUp reports that the member answers, and that its disk follows the end of the log.
	IsCaughtUp bool `json:"is_caught_up"`
}

var (
	// ErrNotLeader means that the request was refused and had no effect.
	ErrNotLeader = errors.New("this server is not the leader")
	// ErrLeadershipLost means that the term ended first. A later leader may still apply the proposal.
	ErrLeadershipLost = errors.New("leadership was lost before the proposal was committed")
	// ErrOverloaded means that too many proposals are uncommitted. The request had no effect.
	ErrOverloaded = errors.New("too many uncommitted proposals")
	// ErrMembershipBusy means that another membership change is in progress.
	ErrMembershipBusy = errors.New("another membership change is in progress")
	// ErrMissingMark means that a unit has witnessed a committed entry that the leader's log lacks.
	ErrMissingMark = errors.New("the log lacks a committed entry")
	// ErrStopped means that Node.Run has returned.
	ErrStopped = errors.New("replication has stopped")
)
