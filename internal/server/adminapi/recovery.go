package adminapi

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/server/units"
)

// restrictServers lets a server's certificate, with which a restore runs, call nothing but admin.GetServerReport and admin.ProtectBackup.
func restrictServers(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if peer := pki.GetPeerIdentity(request.TLS); peer.Role != pki.RoleAdmin && request.URL.Path != admin.GetServerReport.Path && request.URL.Path != admin.ProtectBackup.Path {
			writeError(writer, request, newError(http.StatusForbidden, "the server refused the credentials of %v; set credentials_file to this cluster's admin.pem", peer))
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

func (c Config) getServerReport(context.Context, admin.Empty) (admin.ServerReport, error) {
	status := c.Raft.Status()
	report := admin.ServerReport{Name: c.Name, Role: string(status.Role), History: status.History, AppliedIndex: status.AppliedIndex}
	for _, member := range status.Members {
		if member.IsVoter {
			report.VoterNames = append(report.VoterNames, member.Name)
		}
	}
	if len(report.VoterNames) == 0 {
		report.VoterNames = c.PeerNames
	}
	if recovery := status.Recovery; recovery != nil {
		report.IsRecovering, report.Reason = true, recovery.Reason
		report.IsOld = recovery.HasLostData && status.AppliedIndex > 0
		report.HasRestoreFile = status.AppliedIndex == 0 && c.Store.Clone().Term() != 0
	}
	if conflict := status.Conflict; conflict != nil && len(conflict.MissingMarkUnits) > 0 {
		report.HasConflict, report.NeedsRestore, report.Reason = true, conflict.NeedsOperator, conflict.Reason
	}
	return report, nil
}

func (c Config) serveServerBackup(writer http.ResponseWriter, request *http.Request) {
	if c.Raft.Status().AppliedIndex == 0 {
		writeError(writer, request, fmt.Errorf("%s has an empty disk", c.Name))
		return
	}
	state, err := c.CaptureOwnState(request.Context())
	if err != nil {
		writeError(writer, request, err)
		return
	}
	c.writeBackup(writer, state)
}

func (l leader) listFindings(context.Context, admin.Empty) ([]admin.Finding, error) {
	findings, listPathsByUnit := []admin.Finding{}, sync.OnceValue(l.state.ListPathsByUnit)
	for _, unit := range l.state.ListUnits() {
		if finding, isWaiting := l.diagnoseUnit(unit); isWaiting {
			finding.Images = listPathsByUnit()[unit.ID]
			findings = append(findings, finding)
		}
	}
	return findings, nil
}

// listRecoveryWarnings returns the remedy for each unit that waits.
func (l leader) listRecoveryWarnings() (warnings []string) {
	for _, unit := range l.state.ListUnits() {
		finding, isWaiting := l.diagnoseUnit(unit)
		if !isWaiting {
			continue
		}
		warning := fmt.Sprintf("%s waits: %s; 'fencefs recover' prints the remedy", finding.Subject, finding.Cause)
		for _, step := range finding.Steps {
			warning += fmt.Sprintf(", such as '%v'", step)
		}
		warnings = append(warnings, warning)
	}
	return warnings
}

// diagnoseUnit leaves out the images, which take a scan.
func (l leader) diagnoseUnit(unit metadata.Unit) (finding admin.Finding, isWaiting bool) {
	wait := l.Units.DiagnoseUnit(l.state, unit)
	if wait.Kind == units.WaitNone {
		return finding, false
	}
	name := wait.Replica.Name
	finding.Subject = "unit " + unit.Name
	finding.Loss = fmt.Sprintf("nothing. If that disk is lost, so are the unit's images: delete them, with --force if they are attached, and run 'fencefs unit remove %s'", unit.Name)
	finding.Loss += l.describeOutdatedCopies(unit)
	switch wait.Kind {
	case units.WaitForReplica:
		finding.Cause, finding.Remedy = fmt.Sprintf("replica %s does not answer, and no replica that answers is current", name), fmt.Sprintf("start %s on its own disk", name)
	case units.WaitForDisk:
		finding.Cause, finding.Remedy = joinDetail(fmt.Sprintf("replica %s has an old or empty disk", name), unit.Reason), fmt.Sprintf("restart %s on its newest disk", name)
		finding.Remedy += fmt.Sprintf(" (if that is refused too, restore the metadata with --old-replica %s)", name)
	case units.WaitForProof:
		rebooted, _ := unit.FindPeer(wait.Replica)
		finding.Cause = fmt.Sprintf("replica %s has rebooted, and only %s, which does not answer, can show that its disk is current", rebooted.Name, name)
		finding.Remedy = fmt.Sprintf("if %[1]s can return, start it, which loses nothing. Otherwise remove %[1]s", name)
		finding.Loss = fmt.Sprintf("nothing, unless the disk of %s is a copy or a snapshot: then the writes after it", rebooted.Name)
		finding.Steps = []admin.RecoveryStep{{Action: admin.ActionRemoveReplica, Name: name}}
	case units.WaitForLogicalUnit:
		finding.Cause = fmt.Sprint(l.Units.GetDiskRejection(unit.ID))
		finding.Remedy = fmt.Sprintf("map the unit's newest disk to LUN %d of target %s", unit.LUN, unit.TargetName)
	case units.WaitForTrust:
		finding.Cause, finding.Remedy = fmt.Sprint(l.Units.GetDiskRejection(unit.ID)), "assert that the disk is current"
		finding.Loss = "nothing, unless the disk is a copy or a snapshot: then the writes after it"
		finding.Steps = []admin.RecoveryStep{{Action: admin.ActionTrustUnitDisk, Name: unit.Name}}
	case units.WaitForHosts:
		l.describeWriterWait(&finding, unit)
	case units.WaitForCredentials:
		finding.Cause = fmt.Sprintf("the target at %s refuses its CHAP user or secret", wait.Replica.Portal)
		finding.Remedy, finding.Loss = fmt.Sprintf("repeat 'fencefs unit add %s --url URL' with the target's credentials", unit.Name), "nothing"
	case units.WaitForPortal:
		finding.Cause = fmt.Sprintf("the leader has not taken it over at %s", wait.Replica.Portal)
		finding.Remedy, finding.Loss = fmt.Sprintf("let %s reach that address, and see its log", l.name), "nothing"
	case units.WaitForReuseLog:
		finding.Cause = "its freed space is reused slowly, so that the backups of the last day stay restorable"
		finding.Remedy, finding.Loss = "wait, or relocate an image to another unit", "nothing"
	case units.WaitForVerification:
		other, _ := unit.FindPeer(wait.Replica)
		finding.Cause = fmt.Sprintf("the servers have continued from a trusted disk or without a silent server, and only the disk of %s can show that %s is still in sync", name, other.Name)
		finding.Remedy = fmt.Sprintf("if %[1]s can return on its own disk, start it, which loses nothing. Otherwise remove %[1]s", name)
		finding.Loss = fmt.Sprintf("nothing, unless the remaining servers were behind: then any writes that %s saved alone", name)
		finding.Steps = []admin.RecoveryStep{{Action: admin.ActionRemoveReplica, Name: name}}
	case units.WaitForEpochWitnesses:
		finding.Cause = "a server is silent or has lost its disk, and too few replicas answer to show that no reverted server has lost a change of the unit's in-sync set"
		finding.Remedy = "start the silent server or the silent replicas, which loses nothing. Run 'fencefs server remove' for a server that cannot return, and 'fencefs unit remove-replica --force' for such a replica"
		finding.Loss = "nothing, unless another server has been reverted to a snapshot: then any writes that a silent replica saved alone"
	case units.WaitForLaterUnit:
		finding.Cause = "a host has used a later unit that the restore did not find, so the restored metadata is old"
		finding.Remedy = "stop the units that had been removed, list the present ones in config.toml, and repeat 'fencefs server restore'. If those are lost, repeat it with --accept-data-loss. Then reboot each host that refuses the cluster"
		finding.Loss = "the changes since the last restore. With that flag, the changes that only the later units have"
	case units.WaitForRestore:
		finding.Cause = "it has reused blocks or begun epochs that the servers do not know of, so their disks are old"
		finding.Remedy = fmt.Sprintf("stop the guests, and restore the units' archive: see 'fencefs server restore --help'. In case they have none, first save this state with 'fencefs backup --server %s FILE'", l.name)
		finding.Loss = "nothing that was saved. Without an archive, the images and extents that the servers have lost"
	}
	return finding, true
}

func (l leader) describeWriterWait(finding *admin.Finding, unit metadata.Unit) {
	name := unit.GetPrimary().Name
	event := fmt.Sprintf("replica %s has rebooted", name)
	if unit.ThirdParty {
		name, event = unit.Name, "its target has restarted"
	}
	finding.AwaitedHosts = l.Units.ListAwaitedHosts(unit)
	if hosts := l.Units.ListRefutingHosts(unit.ID); len(hosts) > 0 {
		finding.Cause = fmt.Sprintf("its target has restarted on a disk that lacks saved writes of hosts %q", hosts)
		finding.Remedy = fmt.Sprintf("map the unit's newest disk to LUN %d of target %s. If that is lost, run 'fencefs unit recheck --trust-disk %s'", unit.LUN, unit.TargetName, unit.Name)
		finding.Loss = "nothing with the newest disk. Otherwise the writes after this one"
		return
	}
	finding.Cause = fmt.Sprintf("%s, and hosts %q, which wrote to it, have not shown that its disk is current", event, finding.AwaitedHosts)
	finding.Remedy = "reconnect those hosts, which loses nothing. If the wait continues or they cannot return, assert that the disk is current"
	finding.Loss = fmt.Sprintf("nothing, unless the disk of %s is a copy or a snapshot: then the writes after it", name)
	finding.Steps = []admin.RecoveryStep{{Action: admin.ActionTrustUnitDisk, Name: unit.Name}}
}
