// Package insync_test checks the rules by which a pair changes its in-sync set (safety rule 15), beside
// one reverted server, also with the loss of another's disk, or a trusted disk of a server that was behind. See internal/server/units/epochwitness.go.
//
// No node is ever marked as down: each step needs only the nodes that it names, so any other may be silent.
// One server leads until the fault. After a revert, another server can lead with any whose log is a prefix of its own.
package insync_test

import (
	"slices"

	"github.com/fencefs/fencefs/test/models/checker"
)

const (
	violationStaleService = "a primary serves without a saved write"

	serverCount     = 3
	revertedIndex   = 0
	pairSize        = 2
	maxReplicaCount = 4
	maxEntryCount   = 7
)

// entry is the pair's record after one entry. The entries form a tree, and the index of one stands for the log that ends with it.
type entry struct {
	parent, epoch, pairedEpoch, primary uint8
	isRedundant, isUnverified           bool
	// The quorums count the first witnessCount replicas, and also the first nextWitnessCount unless that is 0.
	witnessCount, nextWitnessCount uint8
}

type server struct {
	log, commit uint8
	// hasReport is set, by server, if the log has had its committed entries since the third server connected.
	hasReport [serverCount]bool
	// preparedLog is a log that a majority has known to be committed, or 0. excludesRevert is the result of continuity for it.
	preparedLog    uint8
	excludesRevert bool
	// mayLackEntries is set from the return with an empty disk until the marks have shown that the log is complete.
	mayLackEntries bool
}

// replica is one of the pair, or only has a mark.
type replica struct {
	mark, epoch                             uint8
	isPrimary, isSynchronized, hasLastWrite bool
}

type state struct {
	entries    [maxEntryCount]entry
	entryCount uint8
	servers    [serverCount]server
	replicas   [maxReplicaCount]replica
	hasFaulted bool
	// hasLostDisk is set once a server has returned with an empty disk.
	hasLostDisk bool
	// confirmedSetChange is the latest announcement of a witness set that has met both conditions, or 0. A reverted leader may remember that.
	confirmedSetChange uint8
}

type model struct {
	scenario
	removedRules []rule
}

func (m model) GetInitialState() state {
	s := state{entryCount: 1}
	s.entries[0] = entry{epoch: 1, isRedundant: m.startsInSync, witnessCount: m.replicaCount}
	s.replicas[0] = replica{epoch: 1, isPrimary: true, isSynchronized: m.startsInSync, hasLastWrite: true}
	s.replicas[1] = replica{epoch: 1, hasLastWrite: m.startsInSync}
	if m.startsInSync {
		s.entries[0].pairedEpoch = 1
	}
	for index := range s.servers {
		s.servers[index].hasReport = [serverCount]bool{true, true, true}
	}
	return s
}

func (model) FindDeadlock(*state) string { return "" }

func (model) FindViolation(s *state) string {
	for index := range uint8(pairSize) {
		if s.isServing(index) && !s.replicas[index].hasLastWrite {
			return violationStaleService
		}
	}
	return ""
}

// contains reports whether log has the entry mark.
func (s *state) contains(log, mark uint8) bool {
	for log > mark {
		log = s.entries[log].parent
	}
	return log == mark
}

func (s *state) isServing(index uint8) bool {
	own, peer := s.replicas[index], s.replicas[1-index]
	return own.isPrimary && (!own.isSynchronized || !peer.isPrimary && peer.epoch == own.epoch) // A synchronized primary needs its peer.
}

// stepAdder adds the successor that apply makes of the current state, if isEnabled.
type stepAdder func(isEnabled bool, apply func(*state), format string, arguments ...uint8)

func (m model) AddSuccessors(current *state, successors *checker.Successors[state]) {
	addStep := func(isEnabled bool, apply func(*state), format string, arguments ...uint8) {
		if isEnabled {
			next := *current
			apply(&next)
			successors.AddInput(&next, format, arguments...)
		}
	}
	for leader := range uint8(serverCount) {
		isLeader := leader == m.firstLeader || current.hasFaulted && !m.trustsDisk && (m.repeatsReports || leader != revertedIndex)
		if !isLeader || m.changedReplicaCount != 0 && current.hasFaulted && leader == m.firstLeader {
			continue
		}
		for partner := range uint8(serverCount) {
			if partner != leader && (m.changedReplicaCount == 0 || partner == revertedIndex) {
				m.addServerSteps(current, addStep, leader, partner)
			}
		}
		m.addReplicaSteps(current, addStep, leader)
	}
	m.addFaults(current, addStep)
}

func (m model) addFaults(current *state, addStep stepAdder) {
	for log := range current.entryCount {
		addStep(!m.trustsDisk && !current.hasFaulted && current.contains(current.servers[revertedIndex].log, log), func(s *state) {
			s.servers[revertedIndex], s.hasFaulted = server{log: log, commit: min(log, s.servers[revertedIndex].commit)}, true
			for index := range s.servers {
				for silent := range s.servers {
					s.servers[index].hasReport[silent] = silent == index || silent == revertedIndex || !m.has(ruleForgetReportsAtConnection) || m.keepsConnections && current.servers[index].hasReport[silent]
				}
			}
		}, "revert server %d to entry %d", revertedIndex, log)
	}
	for emptied := uint8(revertedIndex + 1); emptied < serverCount; emptied++ {
		other := serverCount - revertedIndex - emptied
		addStep(m.losesDisk && current.hasFaulted && !current.hasLostDisk, func(s *state) {
			// Its vote floor is the later log of the other two.
			s.servers[emptied] = server{log: max(s.servers[revertedIndex].log, s.servers[other].log), mayLackEntries: m.has(ruleVerifyRejoinedServer)}
			s.servers[revertedIndex].hasReport[other], s.servers[other].hasReport[revertedIndex], s.hasLostDisk = false, false, true
		}, "server %d returns with an empty disk", emptied)
	}
	addStep(m.trustsDisk && !current.hasFaulted && current.entryCount < m.entryCount, func(s *state) {
		log := s.servers[revertedIndex].log
		record := s.entries[log]
		record.isUnverified = m.has(ruleVerifyAfterTrust) && record.mayBeRedundant()
		log, s.hasFaulted = s.addEntry(log, record), true
		for index := range s.servers {
			s.servers[index] = server{log: log, commit: log, hasReport: s.servers[index].hasReport}
		}
	}, "only the disk of server %d remains, and is trusted", revertedIndex)
}

func (e entry) mayBeRedundant() bool { return e.pairedEpoch == e.epoch || e.isRedundant }

func (s *state) addEntry(parent uint8, record entry) uint8 {
	record.parent = parent
	s.entries[s.entryCount] = record
	s.entryCount++
	return s.entryCount - 1
}

// addServerSteps adds the steps of the majority of leader and partner.
func (m model) addServerSteps(current *state, addStep stepAdder, leader, partner uint8) {
	log, third := current.servers[leader].log, serverCount-leader-partner
	addStep(m.repeatsReports && !current.servers[partner].mayLackEntries && current.contains(log, current.servers[partner].commit), func(s *state) {
		s.servers[leader].hasReport[partner] = true
	}, "server %d gets a report of server %d", leader, partner)
	if !current.contains(log, current.servers[partner].log) {
		return
	}
	addStep(true, func(s *state) {
		s.servers[partner].log, s.servers[leader].commit = log, log
	}, "server %d replicates to server %d", leader, partner)
	if current.servers[partner].log != log || current.servers[leader].commit != log {
		return
	}
	hasEveryMark := true
	for _, r := range current.replicas {
		hasEveryMark = hasEveryMark && current.contains(log, r.mark)
	}
	mayTruncate := current.contains(log, current.servers[third].commit) || hasEveryMark
	addStep(mayTruncate && !current.contains(current.servers[third].log, log), func(s *state) {
		s.servers[third].log, s.servers[third].commit = log, 0
	}, "servers %d and %d replace the log of the third", leader, partner)
	record := current.entries[log]
	isEpochDue := current.replicas[record.primary].epoch < record.epoch && current.replicas[record.primary].epoch <= record.pairedEpoch
	addStep(isEpochDue || record.nextWitnessCount != 0, func(s *state) {
		if m.has(ruleSpreadCommitIndex) {
			s.servers[partner].commit = log
		}
		s.servers[leader].preparedLog = log
		s.servers[leader].excludesRevert = s.servers[leader].hasReport[third] && !s.servers[leader].mayLackEntries && !s.servers[partner].mayLackEntries
	}, "server %d prepares its log with server %d", leader, partner)
	m.addProposals(current, addStep, leader, partner)
	if m.verifiesLog && current.hasFaulted {
		m.addVerification(current, addStep, leader, partner)
	}
}

// addVerification adds the step in which the replicas of the only pair take the mark of a new entry.
func (m model) addVerification(current *state, addStep stepAdder, leader, partner uint8) {
	log, witnessCount, isEnabled := current.servers[leader].log, pairSize, current.entryCount < m.entryCount
	if !m.has(ruleVerifyWithMostReplicas) {
		witnessCount = 1
	}
	for _, r := range current.replicas[:witnessCount] {
		isEnabled = isEnabled && current.contains(log, r.mark)
	}
	addStep(isEnabled, func(s *state) {
		index := s.addEntry(log, s.entries[log])
		for witness := 0; witness < witnessCount && m.has(ruleVerifyWithNewMarks); witness++ {
			s.replicas[witness].mark = index
		}
		for _, verified := range []*server{&s.servers[leader], &s.servers[partner]} {
			verified.log, verified.commit, verified.mayLackEntries = index, index, false
		}
		s.servers[leader].hasReport[serverCount-leader-partner] = true
	}, "servers %d and %d verify their log", leader, partner)
}

func (m model) addProposals(current *state, addStep stepAdder, leader, partner uint8) {
	log := current.servers[leader].log
	record := current.entries[log]
	propose := func(isEnabled bool, next entry, format string, argument uint8) {
		addStep(isEnabled && current.entryCount < m.entryCount, func(s *state) {
			index := s.addEntry(log, next)
			s.servers[leader].log, s.servers[leader].commit, s.servers[partner].log = index, index, index
		}, "servers %d and %d commit that "+format, leader, partner, argument)
	}
	for index := range uint8(pairSize) {
		r := current.replicas[index]
		isEligible := (index == record.primary || record.isRedundant) && r.epoch == record.epoch && current.contains(log, r.mark)
		next := record
		next.epoch, next.primary, next.isRedundant = record.epoch+1, index, false
		propose(isEligible && !record.isUnverified && m.isEpochExplored(current, record, index), next, "replica %d continues alone", index)
	}
	m.addSetProposals(current, log, propose)
	primary, next := current.replicas[record.primary], record
	isSynchronized := primary.isPrimary && primary.isSynchronized && primary.epoch == record.epoch && current.contains(log, primary.mark)
	switch {
	case record.isUnverified:
		next.isUnverified = false
		isVerified := true
		for _, r := range current.replicas[:pairSize] {
			isVerified = isVerified && current.contains(log, r.mark) && r.epoch <= record.epoch
		}
		propose(isVerified, next, "the set of epoch %d is verified", record.epoch)
	case record.isRedundant:
	case record.pairedEpoch != record.epoch && m.has(ruleAnnouncePairing):
		next.pairedEpoch = record.epoch
		propose(isSynchronized, next, "the pairing of epoch %d is announced", record.epoch)
	default:
		next.isRedundant, next.pairedEpoch = true, record.epoch
		propose(isSynchronized && (primary.mark == log || !m.has(ruleMarkBeforePairing)), next, "the secondary of epoch %d is in sync", record.epoch)
	}
}

// addReplicaSteps adds the requests of leader to the replicas. They need no other server.
func (m model) addReplicaSteps(current *state, addStep stepAdder, leader uint8) {
	log := current.servers[leader].commit
	record := current.entries[log]
	addStep(record.nextWitnessCount != 0 && m.isSetChangeConfirmed(current, leader), func(s *state) {
		s.confirmedSetChange = log
	}, "server %d confirms the next witness set", leader)
	for index := range max(record.witnessCount, record.nextWitnessCount) {
		isAnnounced := index == record.primary && record.mayBeRedundant() && !record.isRedundant
		isMarkDue := log == current.servers[leader].preparedLog && (current.replicas[record.primary].epoch < record.epoch || record.nextWitnessCount != 0) || isAnnounced
		addStep(isMarkDue && current.contains(log, current.replicas[index].mark), func(s *state) {
			s.replicas[index].mark = log
		}, "server %d gives replica %d its mark", leader, index)
	}
	primary, secondary := current.replicas[record.primary], current.replicas[1-record.primary]
	addStep(primary.epoch < record.epoch && current.contains(log, primary.mark) && m.isEpochConfirmed(current, leader), func(s *state) {
		s.replicas[record.primary] = replica{mark: primary.mark, epoch: record.epoch, isPrimary: true, hasLastWrite: primary.hasLastWrite}
		s.replicas[1-record.primary].hasLastWrite = false
		s.servers[leader].preparedLog, s.servers[leader].excludesRevert = 0, false
	}, "server %d gives replica %d epoch %d, in which it saves a write", leader, record.primary, record.epoch)
	canFollow := secondary.epoch < record.epoch || secondary.epoch == record.epoch && !secondary.isPrimary
	addStep(!m.startsInSync && primary.isPrimary && primary.epoch == record.epoch && canFollow && current.contains(log, secondary.mark), func(s *state) {
		s.replicas[record.primary].isSynchronized = true
		s.replicas[1-record.primary] = replica{mark: secondary.mark, epoch: record.epoch, hasLastWrite: true}
	}, "server %d lets replica %d synchronize its peer", leader, record.primary)
}

// isEpochConfirmed reports whether leader may let the primary of its committed log begin that epoch.
func (m model) isEpochConfirmed(s *state, leader uint8) bool {
	own := s.servers[leader]
	record := s.entries[own.commit]
	if s.isUnanimous(own.commit) || s.replicas[record.primary].epoch > record.pairedEpoch || !m.has(ruleConfirmEpoch) {
		return true
	}
	isHalf, isOverHalf := m.countWitnesses(s, own.commit)
	isStored := own.preparedLog == own.commit &&
		(s.replicas[record.primary].mark == own.commit || !m.has(ruleMarkRemainingReplica)) && (isHalf || !m.has(ruleMarkHalf))
	excludesLostEpoch := s.replicas[1-record.primary].mark == own.commit || isOverHalf || own.excludesRevert
	return isStored && (excludesLostEpoch || !m.has(ruleExcludeLostEpoch))
}

func (s *state) isUnanimous(log uint8) bool {
	return !slices.ContainsFunc(s.servers[:], func(other server) bool { return !s.contains(other.log, log) || other.mayLackEntries })
}
