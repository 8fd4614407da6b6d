package replication

import (
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	// A foreign peer is told this server's history every foreignPeerNoticeTicks, and
	// is listed until it has been silent for foreignPeerExpiryTicks.
	foreignPeerNoticeTicks = 40
	foreignPeerExpiryTicks = 200
)

// HistoryRecorder is a StateMachine that contains the history of its log, so that its backups do too.
type HistoryRecorder interface {
	// GetHistory returns the zero History until BeginHistory, Restore or a command has set it.
	GetHistory() base.History
	// BeginHistory records history in the initial state of a new cluster.
	BeginHistory(history base.History)
}

// ForeignPeer is a server whose disk belongs to another history. Equal terms and
// indexes name different entries there, so none of its messages reaches raft.
// With IsOutdated, it is a server whose release precedes base.MinRelease.
type ForeignPeer struct {
	Name       string         `json:"name"`
	History    base.HistoryID `json:"history"`
	IsOutdated bool           `json:"is_outdated,omitempty"`
}

// foreignPeerRecord is the latest evidence that a peer is a ForeignPeer.
type foreignPeerRecord struct {
	ForeignPeer
	silentTicks, noticeTicks int
}

// isBlank reports whether this server belongs to no history yet, and may join any.
func (c *Core) isBlank() bool { return c.config.InitialTerm == 0 && c.submitted.isBlank() }

func (s *logSummary) isBlank() bool { return s.lastEntry.Index == 0 && s.hardState.GetTerm() == 0 }

// getHistory returns the history of the disk, or of the backup that will be restored on a blank one.
func (c *Core) getHistory() base.History {
	if c.submitted.isBlank() && c.config.InitialTerm != 0 {
		return c.getRecordedHistory()
	}
	return c.submitted.history
}

func (c *Core) getRecordedHistory() (history base.History) {
	if recorder, isRecorder := c.config.StateMachine.(HistoryRecorder); isRecorder {
		history = recorder.GetHistory()
	}
	return history
}

// storeRecordedHistory stores the id that a cluster of version 1 has received through its log.
func (c *Core) storeRecordedHistory() {
	if c.submitted.history.ID != base.NoHistoryID || c.isDiskEmpty() {
		return
	}
	if history := c.getRecordedHistory(); history.ID != base.NoHistoryID {
		c.submitWrite(&Write{History: &history, MustSync: true})
	}
}

// sharesHistory reports whether history is that of this server's disk.
func (c *Core) sharesHistory(history base.History) bool {
	return !c.isBlank() && c.getHistory().IsSameAs(history)
}

// AcceptsSender reports whether message comes from this server's history, or from a blank server.
func (c *Core) AcceptsSender(message Message) bool {
	return !message.IsOutdated && (c.sharesHistory(message.History) || message.isFromBlankServer())
}

// checkSender is AcceptsSender that also records a foreign peer, and tells it this server's history.
func (c *Core) checkSender(message Message) bool {
	if c.AcceptsSender(message) {
		delete(c.foreignPeers, message.From)
		return true
	}
	if c.isBlank() && !message.IsOutdated {
		return false
	}
	record := c.foreignPeers[message.From]
	if record == nil || record.History != message.History.ID || record.IsOutdated != message.IsOutdated {
		record = &foreignPeerRecord{ForeignPeer: ForeignPeer{c.findPeerName(message.From), message.History.ID, message.IsOutdated}}
		c.foreignPeers[message.From] = record
		c.config.Logger.Error("refusing a server of another history or an old release",
			"server", record.Name, "server_history", record.History, "is_outdated", record.IsOutdated, "history", c.getHistory().ID)
	}
	record.silentTicks = 0
	if message.Raft != nil && record.noticeTicks <= 0 {
		record.noticeTicks = foreignPeerNoticeTicks
		c.sendMessage(Message{To: message.From, RecoveryReply: new(c.describeDisk())})
	}
	return false
}

func (m Message) isFromBlankServer() bool {
	return m.RecoveryRequest != nil && m.RecoveryRequest.IsBlank || m.RecoveryReply != nil && m.RecoveryReply.isBlank()
}

func (c *Core) tickForeignPeers() {
	maps.DeleteFunc(c.foreignPeers, func(_ MemberID, record *foreignPeerRecord) bool {
		record.noticeTicks--
		record.silentTicks++
		return record.silentTicks > foreignPeerExpiryTicks
	})
}

func (c *Core) findPeerName(id MemberID) string {
	record, _ := c.members.find(id)
	peers := append(slices.Clone(c.config.Peers), record.Member)
	if index := slices.IndexFunc(peers, func(peer Member) bool { return peer.id() == id }); index >= 0 {
		return peers[index].Name
	}
	return ""
}

func (c *Core) listForeignPeers() (foreignPeers []ForeignPeer) {
	for _, id := range slices.Sorted(maps.Keys(c.foreignPeers)) {
		if record := c.foreignPeers[id]; record.Name != "" {
			foreignPeers = append(foreignPeers, record.ForeignPeer)
		}
	}
	return foreignPeers
}

// selectHistory returns the history that a recovery without a leader is about. A blank
// server takes the one that equals or succeeds those of all replies, if there is one.
func (c *Core) selectHistory() (history base.History, isKnown bool) {
	if !c.isBlank() {
		return c.getHistory(), true
	}
	var candidates []base.History
	for _, sender := range slices.Sorted(maps.Keys(c.recovery.replies)) {
		if reply := c.recovery.replies[sender]; !reply.isBlank() {
			candidates = append(candidates, reply.History)
		}
	}
	for _, candidate := range candidates {
		isRival := func(other base.History) bool { return !candidate.Includes(other.ID) && !candidate.Succeeds(other.ID) }
		if !slices.ContainsFunc(candidates, isRival) {
			return candidate, true
		}
	}
	return base.History{}, false
}
