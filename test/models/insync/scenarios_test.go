package insync_test

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/test/models/checker"
)

type rule string

const (
	ruleConfirmEpoch              rule = "an epoch needs more than a majority"
	ruleMarkRemainingReplica      rule = "the remaining replica has the mark"
	ruleMarkHalf                  rule = "half of the replicas have the mark"
	ruleSpreadCommitIndex         rule = "a majority knows the epoch to be committed"
	ruleExcludeLostEpoch          rule = "the log is shown to lack no epoch"
	ruleForgetReportsAtConnection rule = "a new connection voids the reports"
	ruleAnnouncePairing           rule = "a pairing is announced"
	ruleMarkBeforePairing         rule = "the primary has the mark of the announcement"
	ruleVerifyAfterTrust          rule = "a trusted log waits for both replicas"
	ruleVerifyRejoinedServer      rule = "a server that has lost its disk is no evidence until the log is verified"
	ruleVerifyWithMostReplicas    rule = "over half of the replicas verify the log"
	ruleVerifyWithNewMarks        rule = "they take the mark of a new entry for that"

	ruleAnnounceWitnessSet              rule = "a witness set is announced and confirmed before it replaces the former"
	ruleCountBothWitnessSets            rule = "both sets count until then"
	ruleMarkBeforeSetChange             rule = "half of each have the mark of the announcement"
	ruleExcludeLostEpochBeforeSetChange rule = "the log with the announcement is shown to lack no epoch"
)

// rulesOfVersion8 are those that earlier cluster versions lack.
var rulesOfVersion8 = []rule{ruleConfirmEpoch, ruleAnnouncePairing, ruleMarkBeforePairing}

func (m model) has(r rule) bool { return !slices.Contains(m.removedRules, r) }

type scenario struct {
	replicaCount, entryCount, firstLeader uint8
	startsInSync                          bool
	// changedReplicaCount, unless it is 0, is the number of replicas after an addition or a removal, before or after the revert.
	changedReplicaCount uint8
	// trustsDisk replaces the revert by the loss of two disks.
	trustsDisk bool
	// losesDisk lets another server return with an empty disk after the revert.
	losesDisk bool
	// verifiesLog lets the replicas' marks replace the report of the third server.
	verifiesLog bool
	// keepsConnections hides the revert from the other servers, as if they had been frozen since its snapshot.
	keepsConnections bool
	// repeatsReports lets the servers report their commits after the revert, and the reverted one lead. Both multiply the states.
	repeatsReports bool
	rules          []rule
}

// Each scenario holds with all rules, and fails at cluster version 7, and without any one of the rules that it lists.
var scenarios = map[string]scenario{
	"reverted leader": {replicaCount: 2, entryCount: 3, firstLeader: revertedIndex, startsInSync: true, repeatsReports: true,
		rules: []rule{ruleSpreadCommitIndex}},
	"reverted follower": {replicaCount: 2, entryCount: 3, firstLeader: 1, startsInSync: true, repeatsReports: true,
		rules: []rule{ruleConfirmEpoch, ruleExcludeLostEpoch, ruleForgetReportsAtConnection}},
	"verification after a revert": {replicaCount: 2, entryCount: 4, firstLeader: 1, startsInSync: true, verifiesLog: true,
		rules: []rule{ruleVerifyWithMostReplicas, ruleVerifyWithNewMarks}},
	"revert and empty disk": {replicaCount: 2, entryCount: 3, firstLeader: 1, startsInSync: true, losesDisk: true,
		rules: []rule{ruleVerifyRejoinedServer}},
	"two pairs": {replicaCount: 4, entryCount: 3, firstLeader: 1, startsInSync: true, rules: []rule{ruleMarkRemainingReplica, ruleMarkHalf}},
	"removal of two replicas": {replicaCount: 4, changedReplicaCount: 2, entryCount: 5, firstLeader: 1, startsInSync: true,
		rules: []rule{ruleAnnounceWitnessSet, ruleCountBothWitnessSets, ruleMarkBeforeSetChange}},
	"removal of a replica": {replicaCount: 4, changedReplicaCount: 3, entryCount: 5, firstLeader: 1, startsInSync: true,
		rules: []rule{ruleAnnounceWitnessSet, ruleExcludeLostEpochBeforeSetChange}},
	"addition of a replica": {replicaCount: 3, changedReplicaCount: 4, entryCount: 5, firstLeader: 1, startsInSync: true,
		rules: []rule{ruleAnnounceWitnessSet, ruleCountBothWitnessSets}},
	"revert across a pairing": {replicaCount: 2, entryCount: 5, firstLeader: 1, rules: []rule{ruleAnnouncePairing, ruleMarkBeforePairing}},
	"trust across a pairing": {replicaCount: 2, entryCount: 7, firstLeader: 1, trustsDisk: true,
		rules: []rule{ruleAnnouncePairing, ruleMarkBeforePairing, ruleVerifyAfterTrust}},
}

func TestStaleReplicaServesOnlyWithoutARule(t *testing.T) {
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			checker.RequireViolation(t, model{scenario, nil}, "")
			t.Run("cluster version 7", func(t *testing.T) {
				checker.RequireViolation(t, model{scenario, rulesOfVersion8}, violationStaleService)
			})
			for _, removed := range scenario.rules {
				t.Run(string(removed), func(t *testing.T) {
					checker.RequireViolation(t, model{scenario, []rule{removed}}, violationStaleService)
				})
			}
		})
	}
}

// The survivors then have the state of a run in which only the other server and its replica failed, and they must continue in that one.
func TestRevertThatBreaksNoConnectionPromotesAStaleReplica(t *testing.T) {
	hidden := scenario{replicaCount: 2, entryCount: 3, firstLeader: 1, startsInSync: true, keepsConnections: true}
	checker.RequireViolation(t, model{hidden, nil}, violationStaleService)
}
