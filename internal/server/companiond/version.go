package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

// CompanionV1DeclareVersion applies to the connection. Any server answers it.
func (s *service) CompanionV1DeclareVersion(_ context.Context, arguments *companion.VersionArguments) (*companion.StatusResult, error) {
	s.isCurrent.Store(base.ClusterVersion(arguments.SupportedVersion) >= base.NewestClusterVersion)
	return &companion.StatusResult{Status: companion.OK}, nil
}

// refuseOlderClient reports whether this server leads a cluster whose version the peer has not declared.
func (s *service) refuseOlderClient(procedure uint32) bool {
	if s.isCurrent.Load() || procedure == companion.PingProcedure || procedure == companion.DeclareVersionProcedure {
		return false
	}
	c := s.leadership.GetCoordinator()
	if c == nil || c.AdmitsOlderClients() {
		return false
	}
	c.ReportOldClient(s.host)
	return true
}
