package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
)

func TestDiagnoseServers(t *testing.T) {
	history := base.History{ID: 1}
	reportsByState := map[string]admin.ServerReport{
		"voting":   {History: history, AppliedIndex: 9},
		"rebooted": {History: history, AppliedIndex: 9, IsRecovering: true},
		"old":      {History: history, AppliedIndex: 5, IsRecovering: true, IsOld: true},
		"conflict": {History: history, AppliedIndex: 7, HasConflict: true},
		"diverged": {History: history, AppliedIndex: 7, HasConflict: true, NeedsRestore: true},
		"empty":    {IsRecovering: true},
		"restored": {History: base.NewSuccessorHistory(history), HasRestoreFile: true, IsRecovering: true},
	}
	for _, test := range []struct{ states, remedy, trustedNames string }{
		{"silent silent silent", "start every server", ""},
		{"rebooted silent silent", "start s1, s2, with an empty", ""},
		{"voting rebooted silent", "if s2 can return", "s1"},
		{"rebooted rebooted silent", "continue from the disk of s0", "s0 s1"},
		{"empty empty voting", "continue from the disk of s2", "s0"},
		{"empty old rebooted", "continue from the disk of s2", "s2 s1"},
		{"empty empty empty empty rebooted", "continue from the disk of s4", "s4 s0 s1"},
		{"empty empty silent", "if s2 can return on its own disk, start it, which loses nothing. Otherwise mount", ""},
		{"empty empty empty", "restore the newest backup", ""},
		{"empty old empty", "backup --server s1", ""},
		{"old conflict empty", "backup --server s1", ""},
		{"conflict conflict voting", "adopt the log of s2", ""},
		{"diverged conflict voting", "backup --server s2", ""},
		{"voting voting silent", "reach each other", ""},
		{"restored empty silent", "continue from the disk of s0", "s0 s1"},
		{"rebooted restored silent", "stop s0, and move its data and runtime directories aside. Then start s0, s2, with an empty", ""},
	} {
		states := strings.Fields(test.states)
		var voterNames, trustedNames []string
		for index := range states {
			voterNames = append(voterNames, fmt.Sprint("s", index))
		}
		var reports []admin.ServerReport
		for index, state := range states {
			if report, answers := reportsByState[state]; answers {
				report.Name, report.VoterNames = voterNames[index], voterNames
				reports = append(reports, report)
			}
		}
		finding := diagnoseServers(reports)
		for _, step := range finding.Steps {
			trustedNames = append(trustedNames, step.Name)
		}
		if !strings.Contains(finding.Remedy, test.remedy) || strings.Join(trustedNames, " ") != test.trustedNames || finding.Loss == "" {
			t.Errorf("%s: got %+v, expected the remedy %q and trust in %q", test.states, finding, test.remedy, test.trustedNames)
		}
	}
}
