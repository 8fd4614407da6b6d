package lineage_test

import (
	"testing"

	"github.com/fencefs/fencefs/test/models/checker"
)

type rule string

const (
	ruleForkBeforeOwnRecord    rule = "a process forks before it numbers a record"
	ruleForkAfterFallback      rule = "so does a secondary that is sent writes"
	ruleForkBelowStaleRanges   rule = "a fork starts below every stale range"
	ruleFlushBeforeFork        rule = "the head is durable before a fork"
	ruleStoreLineageWithData   rule = "an old disk has its own lineage"
	ruleKeepStaleRanges        rule = "stale ranges outlast their stream"
	ruleStartAboveSecondary    rule = "a catch-up starts above the secondary's head"
	ruleListSecondary          rule = "the secondary's changes are copied over"
	ruleFlushBeforeProgress    rule = "copies are durable before the progress"
	ruleDropOvertakenCopy      rule = "a copy is dropped after a later record"
	ruleWatchOnlySentRecords   rule = "but only if that record was sent"
	ruleListSentNumbers        rule = "a number that was sent does not spare a block"
	ruleRepeatAfterDetachment  rule = "a catch-up that was detached is repeated"
	ruleBaselineAboveBothHeads rule = "a baseline record is above both heads"
	ruleFlushBeforeBaseline    rule = "the data is durable before a baseline"
	ruleForkAfterBaseline      rule = "both replicas fork after a baseline"
)

// Each scenario holds with all rules, and fails without any one of those that it lists.
var scenarios = map[string]struct {
	blockCount uint8
	budget     budget
	rules      []rule
}{
	"promotions": {2, budget{writes: 3, catchUps: 3, promotions: 2},
		[]rule{ruleForkBeforeOwnRecord, ruleForkBelowStaleRanges, ruleKeepStaleRanges, ruleStartAboveSecondary, ruleListSecondary, ruleDropOvertakenCopy}},
	"power losses": {2, budget{writes: 2, catchUps: 3, promotions: 1, powerLosses: 2},
		[]rule{ruleFlushBeforeFork, ruleFlushBeforeProgress}},
	"slow secondary": {2, budget{writes: 2, catchUps: 2, promotions: 1, powerLosses: 1, detachments: 1},
		[]rule{ruleWatchOnlySentRecords, ruleRepeatAfterDetachment}},
	"damaged table and early holes": {2, budget{writes: 2, catchUps: 2, promotions: 1, earlyCopies: 1, lostNumbers: 1},
		[]rule{ruleListSentNumbers}},
	"power loss after early holes": {1, budget{writes: 2, catchUps: 3, promotions: 1, powerLosses: 1, earlyCopies: 1}, nil},
	"old disk": {1, budget{writes: 2, catchUps: 3, promotions: 1, oldDisks: 1},
		[]rule{ruleStoreLineageWithData}},
	"switches of protocol": {2, budget{writes: 2, catchUps: 2, promotions: 1, powerLosses: 1, fallbacks: 1, baselines: 1},
		[]rule{ruleForkAfterFallback, ruleBaselineAboveBothHeads, ruleFlushBeforeBaseline, ruleForkAfterBaseline}},
	"old disk across a switch": {1, budget{writes: 2, catchUps: 2, promotions: 1, fallbacks: 1, baselines: 1, oldDisks: 1}, nil},
}

func TestReplicasDivergeOnlyWithoutARule(t *testing.T) {
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			checker.RequireViolation(t, model{scenario.blockCount, scenario.budget, ""}, "")
			for _, removed := range scenario.rules {
				t.Run(string(removed), func(t *testing.T) {
					expected := violationDivergence
					if removed == ruleBaselineAboveBothHeads {
						expected = violationNeedlessCopy
					}
					checker.RequireViolation(t, model{scenario.blockCount, scenario.budget, removed}, expected)
				})
			}
		})
	}
}
