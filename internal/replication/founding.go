package replication

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/wait"
)

// Only an operator founds a cluster, by Bootstrap or by restoring a backup. The
// founder alone writes the initial snapshot. The blank servers take its history,
// elect it, and receive that snapshot like any follower.

// initialIndex is the index of the snapshot with which a founder starts its cluster.
const initialIndex = 1

const peerAnswerTimeout = 2 * time.Second

var (
	// ErrClusterExists means that some server has a log. Bootstrap had no effect.
	ErrClusterExists = errors.New("the cluster exists")
	// ErrPeersSilent means that some server has not answered yet. Bootstrap had no effect.
	ErrPeersSilent = errors.New("not every server has answered")
)

// HasCommitted reports whether this server has applied more than an initial snapshot.
func (s Status) HasCommitted() bool { return s.AppliedIndex > initialIndex }

// Bootstrap founds a cluster under history, once every peer has answered with a
// blank disk. If this server is a founder whose cluster has committed nothing,
// Bootstrap resumes that founding instead, which a restart may have interrupted.
func (c *Core) Bootstrap(history base.History) error {
	if c.applied.Index == initialIndex || c.isFounder && c.applied.Index == 0 {
		c.isFounder = true
		return nil
	}
	if !c.isBlank() {
		return fmt.Errorf("%w: %s belongs to history %v", ErrClusterExists, c.config.Name, c.getHistory().ID)
	}
	for _, peer := range c.config.Peers {
		if reply, hasReplied := c.recovery.replies[peer.id()]; hasReplied && !reply.isBlank() {
			return fmt.Errorf("%w: %s belongs to history %v", ErrClusterExists, peer.Name, reply.History.ID)
		}
	}
	switch survey := c.surveyReplies(); {
	case len(survey.silentNames) > 0:
		return fmt.Errorf("%w: %s has no answer from %s", ErrPeersSilent, c.config.Name, strings.Join(survey.silentNames, ", "))
	case survey.hasDifferentConfig:
		return errors.New("the servers' configurations list different peers")
	}
	if recorder, isRecorder := c.config.StateMachine.(HistoryRecorder); isRecorder {
		recorder.BeginHistory(history)
	}
	c.foundCluster(history)
	return nil
}

// discardReplies makes a blank server ask its peers again, since they may have changed their disks.
func (c *Core) discardReplies() {
	if c.isBlank() && !c.recovery.isFinished {
		c.recovery = c.newRecovery(c.recovery.proof)
	}
}

// Bootstrap founds a cluster with a new history, on answers that the peers give during the call; see Core.Bootstrap.
func (n *Node) Bootstrap(ctx context.Context) error {
	history, deadline := base.History{ID: base.NewHistoryID()}, time.Now().Add(peerAnswerTimeout)
	n.postAction(n.core.discardReplies)
	for {
		_, err := callCore(ctx, n, func(complete func(struct{}, error)) { complete(struct{}{}, n.core.Bootstrap(history)) })
		if !errors.Is(err, ErrPeersSilent) || time.Now().After(deadline) {
			return err
		}
		wait.Sleep(ctx, TickInterval)
	}
}

func (c *Core) getInitialEntry() EntryID {
	return EntryID{Term: max(1, uint64(c.config.InitialTerm)), Index: initialIndex}
}

// isRestorePending reports whether this server holds a backup to restore, and
// no server has more than the initial snapshot that it would create from it.
func (c *Core) isRestorePending(latest RecoveryReply) bool {
	return c.config.InitialTerm != 0 && c.isDiskEmpty() && (latest.LastEntry.Index == 0 || latest.LastEntry == c.getInitialEntry())
}

// foundCluster ends the recovery by making the state machine the initial snapshot of history.
func (c *Core) foundCluster(history base.History) {
	initial := c.getInitialEntry()
	c.config.Logger.Info("founding a cluster", "history", history.ID, "term", initial.Term)
	c.isFounder = true
	write := c.endRecovery(RecoveryReply{History: history, Term: max(initial.Term, c.surveyReplies().latest.Term)})
	write.HardState.Commit = new(initial.Index)
	write.Snapshot, write.ReplacesLog = newSnapshot(initial, newInitialMembership(c.config.Peers)), true
	c.startSnapshot(write)
}
