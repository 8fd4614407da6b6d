package insync_test

// A witness set is a prefix of the replicas, so a change adds or removes the last ones. See internal/server/units/witnessset.go.
// To bound the states of such a scenario, the first leader stops at the revert, and each leader has only the reverted server as its partner.

// isEpochExplored limits such a scenario to one epoch of replica 0 before the revert, and one of replica 1 after it.
func (m model) isEpochExplored(s *state, record entry, primary uint8) bool {
	return m.changedReplicaCount == 0 || record.epoch == 1 && s.hasFaulted == (primary == 1)
}

// addSetProposals adds the entries that change the witness set of log from replicaCount to changedReplicaCount replicas.
func (m model) addSetProposals(current *state, log uint8, propose func(isEnabled bool, next entry, format string, argument uint8)) {
	record := current.entries[log]
	announced, changed := record, record
	announced.nextWitnessCount, changed.witnessCount, changed.nextWitnessCount = m.changedReplicaCount, m.changedReplicaCount, 0
	switch {
	case m.changedReplicaCount == 0 || record.witnessCount == m.changedReplicaCount:
	case record.nextWitnessCount == 0 && m.has(ruleAnnounceWitnessSet):
		propose(true, announced, "the next witness set has %d replicas", m.changedReplicaCount)
	default:
		isConfirmed := current.confirmedSetChange != 0 && current.contains(log, current.confirmedSetChange)
		propose(isConfirmed || !m.has(ruleAnnounceWitnessSet), changed, "the witness set has %d replicas", m.changedReplicaCount)
	}
}

// isSetChangeConfirmed is isEpochConfirmed for the announcement of a witness set.
func (m model) isSetChangeConfirmed(s *state, leader uint8) bool {
	own := s.servers[leader]
	isHalf, isOverHalf := m.countWitnesses(s, own.commit)
	isStored := own.preparedLog == own.commit && (isHalf || !m.has(ruleMarkBeforeSetChange))
	hasPairedReplicas := s.replicas[0].mark == own.commit && s.replicas[1].mark == own.commit
	return s.isUnanimous(own.commit) || isStored && (isOverHalf || hasPairedReplicas || own.excludesRevert || !m.has(ruleExcludeLostEpochBeforeSetChange))
}

// countWitnesses reports whether half, and over half, of each witness set of log hold its mark.
func (m model) countWitnesses(s *state, log uint8) (isHalf, isOverHalf bool) {
	record := s.entries[log]
	setSizes := []uint8{record.witnessCount}
	if record.nextWitnessCount != 0 && m.has(ruleCountBothWitnessSets) {
		setSizes = append(setSizes, record.nextWitnessCount)
	}
	isHalf, isOverHalf = true, true
	for _, size := range setSizes {
		var markCount uint8
		for _, r := range s.replicas[:size] {
			if r.mark == log {
				markCount++
			}
		}
		isHalf, isOverHalf = isHalf && 2*markCount >= size, isOverHalf && 2*markCount > size
	}
	return isHalf, isOverHalf
}
