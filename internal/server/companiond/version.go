package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

// CompanionV1DeclareVersion applies to the connection. Any server answers it.
func (s *service) CompanionV1DeclareVersion(_ context.Context, arguments *companion.VersionArguments) (*companion.StatusResult, error) {
	s.declaredVersion.Store(arguments.SupportedVersion)
	return &companion.StatusResult{Status: companion.OK}, nil
}

// getSupportedVersion returns the peer's highest cluster version. ISSUE_KEY refuses the releases before base.MinRelease.
func (s *service) getSupportedVersion() base.ClusterVersion {
	return max(base.ClusterVersion(s.declaredVersion.Load()), base.MinClusterVersion)
}

// refuseOlderClient reports whether this server leads a cluster whose version the peer has not declared.
func (s *service) refuseOlderClient(procedure uint32) bool {
	supported := s.getSupportedVersion()
	if supported >= base.NewestClusterVersion || procedure == companion.PingProcedure || procedure == companion.DeclareVersionProcedure {
		return false
	}
	c := s.leadership.GetCoordinator()
	if c == nil || c.AdmitsOlderClient(supported) {
		return false
	}
	c.ReportOldClient(s.host)
	return true
}
