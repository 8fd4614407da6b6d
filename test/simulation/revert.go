package simulation

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
)

// errPermittedLoss ends a run in which a revert has lost only what safety rule 15 does not
// protect. The checker follows one log, so it can judge nothing after that.
var errPermittedLoss = errors.New("a revert has lost commands that no host depends on, or has stopped the servers")

// revertState belongs to the runs that revert one server together with its runtime directory.
// Only their leaders wait for witnesses, and they treat every reply as one about every unit.
type revertState struct {
	hasReverted bool
	marks       replication.UnitMarks
	terms       map[base.UnitID]base.Term
	// witnessedCount is the number of commands that the replies to hosts have shown.
	witnessedCount int
}

// scheduleRevert picks the worst moment: one follower is behind when the other is reverted, and the leader is down.
func (s *simulation) scheduleRevert() {
	s.schedule(s.drawDuration(faultPhaseDuration/2), func() {
		leaderIndex := slices.IndexFunc(s.servers, func(v *server) bool { return v.leader != nil })
		if leaderIndex < 0 || s.servers[0].detachedDisk != nil {
			return
		}
		order := slices.Concat(s.servers[leaderIndex:], s.servers[:leaderIndex])
		leader, victim, lagTime := order[0], order[1], s.drawDuration(maxFaultDuration)
		for _, lagging := range order[2 : 2+len(order)/2] {
			lagging.crashFor(lagTime)
		}
		machine := victim.replica.CopyMachine()
		s.schedule(lagTime, func() {
			if s.servers[0].detachedDisk == nil {
				s.record("server reverted", victim.name)
				leader.crashFor(time.Second + s.drawDuration(maxFaultDuration))
				victim.crashFor(networkLatency)
				victim.replica.RevertMachine(machine)
				s.revert.hasReverted = true
			}
		})
	})
}

func (s *simulation) endAfterPermittedLoss(situation string) {
	if s.failure == nil {
		s.record(situation)
		s.failure = errPermittedLoss
	}
}

// checkEntry shows the checker the next entry. After a revert, a server may apply the entries of another log, but must not reply from them.
func (m *stateMachine) checkEntry(entry []byte) {
	c, index := m.checker, m.appliedCount
	switch {
	case m.hasDiverged:
	case m.GetHistory().ID != c.state.GetHistory().ID: // A foreign node replays its own log.
	case c.revert == nil || !c.revert.hasReverted || index >= len(c.log) || bytes.Equal(entry, c.log[index]):
		c.checkEntry(index, entry)
	case index >= c.revert.witnessedCount:
		c.endAfterPermittedLoss("unwitnessed command lost")
	default:
		m.hasDiverged = true
	}
}

// resolveConflict gives the core the units' marks while it needs them.
func (v *server) resolveConflict() {
	core := v.replica.Core()
	switch conflict := core.Status().Conflict; {
	case conflict == nil:
	case v.revert == nil || !v.revert.hasReverted:
		v.reportFailure("%s reports a conflict without a revert: %s", v.name, conflict.Reason)
	case conflict.NeedsOperator && !slices.ContainsFunc(v.servers, (*server).mayHaveEveryMark):
		v.endAfterPermittedLoss("marked entry truncated")
	default:
		v.record("marks compared", v.name)
		core.ReportMarks(replication.MarkSurvey{Marks: v.revert.marks, IsComplete: true})
	}
}

func (v *server) mayHaveEveryMark() bool {
	return v.replica.Core() == nil || v.detachedDisk != nil || v.hasEveryMark()
}

func (v *server) hasEveryMark() bool {
	for id, mark := range v.revert.marks {
		if !v.replica.Core().HasUnitMark(id, mark) {
			return false
		}
	}
	return true
}

// checkMarks ends the term, and reports false, if the log lacks a unit's mark.
func (l *leader) checkMarks(t *task) bool {
	if l.revert == nil || l.server.hasEveryMark() {
		return true
	}
	marks := maps.Clone(l.revert.marks)
	if l.readIndex(t) != nil { // Without a quorum, the mark may be that of a newer leader.
		return false
	}
	l.record("leader lacks a mark", l.name)
	l.server.replica.Core().ReportMarks(replication.MarkSurvey{Marks: marks})
	return false
}

// serveHost runs handle, and withholds a successful reply until all servers or the units have witnessed it.
func serveHost[T any](l *leader, t *task, handle func(*leader, *task) (T, error)) (T, error) {
	round := l.server.replica.Core().GetRound()
	result, err := handle(l, t)
	if err == nil && l.revert != nil {
		err = l.waitForWitnesses(t, round)
	}
	if err == nil && l.server.machine.hasDiverged {
		l.reportFailure("%s replied from a log that lacks a command of an earlier reply", l.name)
	}
	return result, err
}

func (l *leader) waitForWitnesses(t *task, round replication.Round) error {
	core := l.server.replica.Core()
	index, commandCount := core.GetAppliedMark().Index, l.server.machine.appliedCount
	for ; l.isCurrent(); t.sleep(2 * networkLatency) {
		agreement := core.ListConfirmations().GetAgreement(round, index)
		if agreement == replication.AgreementUnanimous && l.hasSwapped || agreement != replication.AgreementNone && l.swapMarks(t) == nil {
			if len(l.revert.marks) > 0 { // Third-party units witness nothing.
				l.revert.witnessedCount = max(l.revert.witnessedCount, commandCount)
			}
			return nil
		}
	}
	return replication.ErrNotLeader
}

func (l *leader) swapMarks(t *task) error {
	for _, u := range l.units {
		if u.kind == thirdPartyUnit {
			continue
		}
		if l.state.ListMarkWindows()[u.id].Last == 0 {
			err := submit(l, t, metadata.SetMarkWindow{Unit: u.id, Window: base.MarkWindow{First: 1, Last: math.MaxUint32}})
			if err != nil {
				return err
			}
		}
		if !l.isCurrent() || !l.checkMarks(t) {
			return replication.ErrMissingMark
		}
		expected, next := l.revert.marks[u.id], l.server.replica.Core().GetAppliedMark()
		primary := u.getPrimary(l.state)
		_, err := call(t, primary.process, func(reply func(struct{}, error)) { reply(struct{}{}, l.revert.swapMark(u.id, l.term, expected, next)) })
		if err != nil {
			return err
		}
	}
	l.hasSwapped = true
	return nil
}

func (r *revertState) swapMark(id base.UnitID, term base.Term, expected, next base.Mark) error {
	if term < r.terms[id] || r.marks[id] != expected && r.marks[id] != next {
		return errors.New("the unit has another mark or a newer term")
	}
	r.terms[id], r.marks[id] = term, next
	return nil
}
