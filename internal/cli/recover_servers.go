package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
)

const restoreLoss = "nothing that was saved, but every guest must be restarted. Without an archive, the images and extents that were created after that state"

// serverSurvey divides the voters of a cluster without a leader.
type serverSurvey struct {
	// withLog is ordered by AppliedIndex, highest first.
	withLog, empty []admin.ServerReport
	// absentNames do not answer, or have the disk of another history.
	absentNames []string
	// foreignNames are the latter.
	foreignNames []string
	quorumSize   int
	cause        string
}

// diagnoseServers returns why the servers of reports have no leader. It prefers
// starting a server to trusting a disk, and any intact disk to a backup.
func diagnoseServers(reports []admin.ServerReport) admin.Finding {
	survey := surveyServers(reports)
	finding := admin.Finding{Subject: "the servers", Cause: survey.cause}
	absent := strings.Join(survey.absentNames, ", ")
	intact := slices.DeleteFunc(slices.Clone(survey.withLog), func(report admin.ServerReport) bool { return report.IsOld || report.HasConflict })
	switch {
	case len(reports) == 0:
		finding.Cause = "no server answers with this configuration's credentials"
		finding.Remedy, finding.Loss = "start every server, with an empty data directory if its disk is lost, and run this command again", "nothing"
	case len(survey.withLog) == 0:
		finding.Remedy = "mount the servers' disks. If all are lost, restore the units' archive, or if they have none, restore the newest backup: see 'fencefs server restore --help'. For a new cluster, run 'fencefs bootstrap'"
		finding.Loss = "with a restore, " + restoreLoss
	case len(intact) == 0 || slices.ContainsFunc(survey.withLog, func(report admin.ServerReport) bool { return report.NeedsRestore }):
		finding.Remedy = fmt.Sprintf("restore the units' archive: see 'fencefs server restore --help'. In case they have none, first save the newest remaining state with 'fencefs backup --server %s FILE'",
			survey.withLog[0].Name)
		finding.Loss = restoreLoss
	case slices.ContainsFunc(survey.withLog, func(report admin.ServerReport) bool { return report.HasConflict }):
		finding.Remedy = fmt.Sprintf("start every server and unit replica, with an empty data directory if its disk is lost. The servers then adopt the log of %s", intact[0].Name)
		finding.Loss = "nothing"
		return finding
	case len(survey.withLog)+len(survey.empty) < survey.quorumSize:
		finding.Remedy, finding.Loss = fmt.Sprintf("start %s, with an empty data directory if its disk is lost, and run this command again", absent), "nothing"
		if len(survey.foreignNames) > 0 {
			finding.Remedy = fmt.Sprintf("stop %s, and move its data and runtime directories aside. Then %s", strings.Join(survey.foreignNames, ", "), finding.Remedy)
		}
		return finding
	default:
		survey.planTrust(&finding, intact)
	}
	if absent != "" {
		finding.Remedy = fmt.Sprintf("if %s can return on its own disk, start it, which loses nothing. Otherwise %s", absent, finding.Remedy)
	}
	return finding
}

// planTrust lets the fewest servers vote that make a quorum. The others catch up with its leader.
func (s serverSurvey) planTrust(finding *admin.Finding, intact []admin.ServerReport) {
	old := slices.DeleteFunc(slices.Clone(s.withLog), func(report admin.ServerReport) bool { return !report.IsOld })
	for index, report := range slices.Concat(intact, old, s.empty) {
		if report.IsRecovering && index < max(len(intact), s.quorumSize) {
			finding.Steps = append(finding.Steps, admin.RecoveryStep{Action: admin.ActionTrustDisk, Name: report.Name})
		}
	}
	if len(finding.Steps) == 0 {
		finding.Remedy, finding.Loss = "let the servers reach each other at their raft_address, and see their logs", "nothing"
		return
	}
	finding.Remedy = fmt.Sprintf("continue from the disk of %s", intact[0].Name)
	finding.Loss = fmt.Sprintf("nothing, unless %s was behind or its disk is a copy or a snapshot: then the commands that only the other servers held", intact[0].Name)
}

func surveyServers(reports []admin.ServerReport) (survey serverSurvey) {
	if len(reports) == 0 {
		return survey
	}
	reference := selectReference(reports)
	var causes []string
	for _, name := range reference.VoterNames {
		index := slices.IndexFunc(reports, func(report admin.ServerReport) bool { return report.Name == name })
		if index < 0 {
			survey.absentNames, causes = append(survey.absentNames, name), append(causes, name+" does not answer")
			continue
		}
		switch report := reports[index]; {
		case !report.HasState():
			survey.empty, causes = append(survey.empty, report), append(causes, name+" has an empty disk")
		case !report.History.IsSameAs(reference.History):
			survey.absentNames, survey.foreignNames = append(survey.absentNames, name), append(survey.foreignNames, name)
			causes = append(causes, fmt.Sprintf("%s has a disk of history %v, not %v", name, report.History.ID, reference.History.ID))
		default:
			survey.withLog, causes = append(survey.withLog, report), append(causes, describeLog(report))
		}
	}
	slices.SortStableFunc(survey.withLog, func(a, b admin.ServerReport) int { return cmp.Compare(b.AppliedIndex, a.AppliedIndex) })
	survey.quorumSize, survey.cause = len(reference.VoterNames)/2+1, "there is no leader: "+strings.Join(causes, "; ")
	return survey
}

// selectReference returns the longest log of a history that no other has replaced.
func selectReference(reports []admin.ServerReport) admin.ServerReport {
	getRank := func(report admin.ServerReport) uint64 {
		isReplaced := slices.ContainsFunc(reports, func(other admin.ServerReport) bool { return other.History.Succeeds(report.History.ID) })
		if isReplaced || !report.HasState() {
			return 0
		}
		return report.AppliedIndex + 1
	}
	return slices.MaxFunc(reports, func(a, b admin.ServerReport) int { return cmp.Compare(getRank(a), getRank(b)) })
}

func describeLog(report admin.ServerReport) string {
	description := fmt.Sprintf("%s has applied %d entries", report.Name, report.AppliedIndex)
	switch {
	case report.HasRestoreFile:
		return report.Name + " has a restored backup"
	case report.HasConflict:
		return description + ", but " + report.Reason
	case report.IsOld:
		return description + ", but has lost later ones"
	case report.IsRecovering:
		return description + ", but cannot prove after a reboot that it had no more"
	default:
		return description
	}
}
