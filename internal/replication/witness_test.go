package replication_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/replication/replicationtest"
)

const unitID base.UnitID = 1

// witnessSimulation adds a unit, and leaders that reply as safety rule 15 says. Only those replies
// count as acknowledged, since a revert may lose any other committed command.
type witnessSimulation struct {
	*simulation
	unitTerm        base.Term
	unitMark        base.Mark
	isUnitSilent    bool
	hasEmptyReplica bool

	swappedTerms map[*replication.Core]base.Term
	// delayedCore has a new connection, and is still applying the proposals from before it.
	delayedCore *replication.Core
	replies     []*pendingReply
	witnessed   []string // The longest list of commands that a reply has shown.
	replyCount  int
	swapCount   int
}

// pendingReply is a request whose proposal or read has succeeded.
type pendingReply struct {
	replica  *replicationtest.Replica
	core     *replication.Core
	term     base.Term
	round    replication.Round
	expected []string // What was witnessed when the request began.

	index    uint64 // 0 until the state has been read.
	commands []string
}

func newWitnessSimulation(t *testing.T, seed uint64, size int) *witnessSimulation {
	s := &witnessSimulation{simulation: newSimulation(t, seed, size), swappedTerms: map[*replication.Core]base.Term{}}
	s.commit(fmt.Sprintf("window %d 1 100000", unitID))
	return s
}

// startRequest proposes command, or reads if it is empty.
func (s *witnessSimulation) startRequest(replica *replicationtest.Replica, command string) {
	core := replica.Core()
	if core == nil {
		return
	}
	term, _ := core.LeaderTerm()
	if core == s.delayedCore {
		return
	}
	reply := &pendingReply{replica: replica, core: core, term: term, round: core.GetRound(), expected: s.witnessed}
	complete := func(err error) {
		if err == nil {
			s.replies = append(s.replies, reply)
		}
	}
	if command == "" {
		core.ReadIndex(complete)
	} else {
		core.Propose([]byte(command), func(_ any, err error) { complete(err) })
	}
}

// sendReplies sends those replies that every server has confirmed and, if maySwap is set, those that a swap permits.
func (s *witnessSimulation) sendReplies(maySwap bool) {
	s.replies = slices.DeleteFunc(s.replies, func(reply *pendingReply) bool {
		if term, _ := reply.core.LeaderTerm(); term != reply.term || reply.replica.Core() != reply.core {
			return true
		}
		if reply.index == 0 {
			reply.index, reply.commands = reply.core.GetAppliedMark().Index, s.states[reply.replica.Name()].getCommands()
		}
		agreement := reply.core.ListConfirmations().GetAgreement(reply.round, reply.index)
		isPermitted := agreement == replication.AgreementUnanimous && s.swappedTerms[reply.core] == reply.term
		if !isPermitted && maySwap && agreement != replication.AgreementNone {
			isPermitted = s.swapMark(reply.core, reply.term)
		}
		if isPermitted {
			s.checkReply(reply)
		}
		return isPermitted
	})
}

func (s *witnessSimulation) swapMark(core *replication.Core, term base.Term) bool {
	switch next := core.GetAppliedMark(); {
	case s.isUnitSilent:
	case !core.HasUnitMark(unitID, s.unitMark):
		core.ReportMarks(replication.MarkSurvey{Marks: replication.UnitMarks{unitID: s.unitMark}})
	case term >= s.unitTerm && next.Index >= s.unitMark.Index:
		s.unitTerm, s.unitMark, s.swappedTerms[core] = term, next, term
		s.swapCount++
		return true
	}
	return false
}

func (s *witnessSimulation) checkReply(reply *pendingReply) {
	if !hasPrefix(reply.commands, reply.expected) || !hasPrefix(reply.commands, s.witnessed) && !hasPrefix(s.witnessed, reply.commands) {
		s.t.Fatalf("%s replied from commands %q, but earlier replies showed %q", reply.replica.Name(), reply.commands, s.witnessed)
	}
	if len(reply.commands) > len(s.witnessed) {
		s.witnessed = reply.commands
	}
	s.replyCount++
}

// surveyUnit does what a server does while its status shows a conflict.
func (s *witnessSimulation) surveyUnit(replica *replicationtest.Replica) {
	if replica.Core() == nil || replica.Core().Status().Conflict == nil {
		return
	}
	survey := replication.MarkSurvey{Marks: replication.UnitMarks{unitID: s.unitMark}, IsComplete: true}
	if s.isUnitSilent {
		survey = replication.MarkSurvey{SilentUnits: []string{"unit"}}
	}
	if s.hasEmptyReplica {
		survey = replication.MarkSurvey{Marks: survey.Marks, EmptyUnits: []string{"unit"}}
	}
	replica.Core().ReportMarks(survey)
}

// request runs one request to its reply, if it gets one, without advancing any clock.
func (s *witnessSimulation) request(replica *replicationtest.Replica, command string) (isAnswered bool) {
	previousCount := s.replyCount
	s.startRequest(replica, command)
	s.exchangePackets(6)
	s.sendReplies(true)
	return s.replyCount > previousCount
}

// commit requires a reply to command. The followers have its entry, but do not know that it is committed.
func (s *witnessSimulation) commit(command string) {
	s.t.Helper()
	if !s.request(s.getLeader(), command) {
		s.t.Fatalf("command %q got no reply", command)
	}
}

func (s *witnessSimulation) getLeader() *replicationtest.Replica {
	s.t.Helper()
	leaders := s.findReplicas(replication.RoleLeader)
	if len(leaders) != 1 {
		s.t.Fatalf("there are %d leaders, expected 1", len(leaders))
	}
	return leaders[0]
}

// runService runs clocks, surveys and a read on every server, for periodCount periods of 10 ticks.
func (s *witnessSimulation) runService(periodCount int) {
	for range periodCount {
		for _, replica := range s.replicas {
			s.surveyUnit(replica)
			s.startRequest(replica, "")
		}
		s.runTicks(10)
		s.sendReplies(true)
	}
}

func (s *witnessSimulation) needsOperator() bool {
	return !slices.ContainsFunc(s.replicas, func(replica *replicationtest.Replica) bool {
		conflict := replica.Core().Status().Conflict
		return conflict == nil || !conflict.NeedsOperator
	})
}

// heal ends all faults, and reports whether the servers come to agree on a log with every witnessed command.
func (s *witnessSimulation) heal() bool {
	clear(s.isolated)
	s.isDropped, s.stalledReplica, s.isUnitSilent = nil, nil, false
	for _, replica := range s.replicas {
		if replica.Core() == nil {
			replica.Start()
		}
	}
	for range 150 {
		previousCount := s.replyCount
		s.runService(1)
		isBehind := func(replica *replicationtest.Replica) bool {
			return replica.Core().Status().Conflict != nil || !slices.Equal(s.states[replica.Name()].getCommands(), s.witnessed)
		}
		if s.replyCount > previousCount && !slices.ContainsFunc(s.replicas, isBehind) && len(s.findReplicas(replication.RoleFollower)) == len(s.replicas)-1 {
			return true
		}
	}
	return false
}

func (s *witnessSimulation) requireHealing() {
	s.t.Helper()
	if !s.heal() {
		for _, replica := range s.replicas {
			s.t.Logf("%s: %+v, conflict %+v", replica.Name(), replica.Core().Status(), replica.Core().Status().Conflict)
		}
		s.t.Fatalf("the servers did not converge on commands %q; the unit has term %d and %v", s.witnessed, s.unitTerm, s.unitMark)
	}
}

// revert replaces a server, with its memory, by the one of snapshot: a
// simulation with the same seed that has stopped earlier. Its connections break.
func (s *witnessSimulation) revert(replica *replicationtest.Replica, snapshot *witnessSimulation) *replicationtest.Replica {
	index, name := slices.Index(s.replicas, replica), replica.Name()
	reverted := snapshot.replicas[index]
	reverted.SucceedProcess(replica)
	s.replicas[index], s.states[name], s.swappedTerms[reverted.Core()] = reverted, snapshot.states[name], snapshot.swappedTerms[reverted.Core()]
	snapshot.states, s.mayRepeatTerms = s.states, true
	s.network = slices.DeleteFunc(s.network, func(packet replicationtest.Packet) bool { return packet.From == name || packet.To == name })
	s.replies = slices.DeleteFunc(s.replies, func(reply *pendingReply) bool { return reply.replica == replica })
	if s.delayedCore = reverted.Core(); s.delayedCore != nil {
		s.delayedCore.AwaitProposals(func() { s.delayedCore = nil })
	}
	return reverted
}
