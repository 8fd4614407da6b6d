package archive_test

import (
	"testing"

	"github.com/fencefs/fencefs/test/models/checker"
)

const (
	lostWrite   = "loses a saved write"
	foreignData = "another image's data"
)

func TestRulesAreSafe(t *testing.T) {
	for name, m := range map[string]model{
		"Silence":     {maxRequestCount: 3, maxSilenceCount: 1},
		"TwoSilences": {maxRequestCount: 2, maxSilenceCount: 2},
		"Revert":      {maxRequestCount: 5, maxRevertCount: 1},
		"OldDisk":     {maxRequestCount: 5, copiesDisk: true},
		"Combined":    {maxRequestCount: 2, maxSilenceCount: 1, maxRevertCount: 1, copiesDisk: true},
	} {
		t.Run(name, func(t *testing.T) { checker.RequireViolation(t, m, "") })
	}
}

type failingScenario struct {
	model
	violation string
}

func requireViolations(t *testing.T, scenarios map[string]failingScenario) {
	for name, scenario := range scenarios {
		scenario.maxRequestCount = 4
		t.Run(name, func(t *testing.T) { checker.RequireViolation(t, scenario.model, scenario.violation) })
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	requireViolations(t, map[string]failingScenario{
		"ReplyWait":       {model{withoutReplyWait: true}, lostWrite},
		"ZeroingWait":     {model{withoutZeroingWait: true}, "needs --accept-data-loss"},
		"Confirmation":    {model{withoutConfirmation: true, maxRevertCount: 1}, lostWrite},
		"Replacement":     {model{withoutReplacement: true, maxSilenceCount: 1}, "a zeroing waits"},
		"ZeroingStamp":    {model{withoutZeroingStamp: true, maxSilenceCount: 1}, foreignData},
		"UnreachableFlag": {model{withoutUnreachableFlag: true}, lostWrite},
		"NewestArchive":   {model{withoutNewestArchive: true}, lostWrite},
		"OldDiskHoles":    {model{withoutOldDiskHoles: true, copiesDisk: true}, foreignData},
		"CompletedStamp":  {model{withoutCompletedStamp: true, copiesDisk: true}, foreignData},
	})
}

func TestRivalRulesFail(t *testing.T) {
	requireViolations(t, map[string]failingScenario{
		"RepliesWaitForOwnUnit":    {model{repliesWaitForOwnUnit: true}, "a reply waits"},
		"ZeroingWaitsForOneMember": {model{zeroingWaitsForOneMember: true}, "from a member needs"},
		"MarksDateTheArchive":      {model{comparesMarks: true}, "needs --accept-data-loss"},
		"LongerBackupWins":         {model{prefersLongerBackup: true, maxRevertCount: 1}, lostWrite},
	})
}
