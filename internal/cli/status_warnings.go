package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/pki"
)

// fetchFullStatus adds to the leader's status what only other nodes, or this machine, know. Without a leader the error carries it.
func fetchFullStatus(ctx context.Context, s *session) (admin.Status, error) {
	nodeWarnings := make(chan []string, 1)
	go func() { nodeWarnings <- daemon.FetchWarnings(ctx, s.config.MetricsTargets) }()
	status, err := fetchStatus(ctx, s)
	warnings := append(<-nodeWarnings, s.listLocalWarnings()...)
	if err == nil {
		status.Warnings = append(status.Warnings, warnings...)
		return status, nil
	}
	if errors.Is(err, admin.ErrNoLeader) {
		finding := diagnoseServers(s.client.ListServerReports(ctx))
		err = fmt.Errorf("%w\nCause: %s\nRemedy: %s", err, finding.Cause, finding.Remedy)
	}
	for _, warning := range warnings {
		err = fmt.Errorf("%w\nWarning: %s", err, quoteIfAmbiguous(warning))
	}
	return status, err
}

func (s *session) listLocalWarnings() (warnings []string) {
	credentials, err := pki.LoadCredentials(s.config.CredentialsFile)
	if err == nil {
		for _, warning := range credentials.ListWarnings() {
			warnings = append(warnings, credentials.Identity().Name+": "+warning)
		}
	}
	if localcluster.HasManifest(string(s.directory)) { // 'fencefs up' of release 0.2.0 did not set single_machine.
		return warnings
	}
	description, err := s.loadDescription()
	if err == nil { // An administrator may have only admin.toml and admin.pem.
		warnings = append(warnings, listDomainWarnings(description)...)
	}
	return warnings
}
