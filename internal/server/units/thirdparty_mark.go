package units

import (
	"context"

	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

// In a cluster that has only third-party units, they are the witnesses (safety rule 15). The mark is in the second sector of the
// block that follows the newest record of the reuse log. Each stamp advances it, and each record copies it to the next block.
//
// Only a leader can read it, after a login. That would be too late beside a unit of the cluster's own, which it swaps at once.

// usesThirdPartyMarks reports whether all third-party units take marks.
func (m *Manager) usesThirdPartyMarks() bool {
	return m.leader.GetCommittedMark().Hash != 0 && m.countUnits().Own == 0
}

// stampsMarks stays true once the unit has a mark, because a log from before the addition of another unit asks only this one.
// Each stamp's own confirmation gives its entries to every server, or to the other units, first.
func (l *link) stampsMarks() bool {
	return l.swaps.verifiedMark.Load().Index != 0 || l.usesThirdPartyMarks()
}

// checkStoredMark fails, and ends the term, if the log lacks the mark of the third-party unit behind session.
func (l *link) checkStoredMark(ctx context.Context, session *initiator.Session, unit metadata.Unit) error {
	mark, err := reuselog.ReadStoredMark(unit, l.leader.GetHistory().ID, NewBlockReader(ctx, session))
	if err == nil && mark.Index != 0 {
		err = l.verifyMark(ctx, mark)
	}
	if err == nil {
		l.swaps.hasComparedMark.Store(true)
	}
	return err
}

// awaitsFirstLogin reports whether a third-party unit in service may hold a mark that this leader has not compared.
func (m *Manager) awaitsFirstLogin(unit metadata.Unit) bool {
	return unit.ThirdParty && m.needsFirstSwap(pendingSwap{id: unit.ID}) && m.usesThirdPartyMarks()
}

// encodeLogEnd returns the block that follows a new record.
func (m *Manager) encodeLogEnd(unit metadata.Unit) []byte {
	block := make([]byte, reuselog.RecordSize)
	if l, found := m.links.find(unit.ID); found && unit.ThirdParty {
		reuselog.AddMark(block, unit, m.leader.GetHistory().ID, *l.swaps.verifiedMark.Load())
	}
	return block
}
