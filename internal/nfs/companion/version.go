package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
)

// The procedures of companion.x that a leader serves to a client of any release.
const (
	PingProcedure           = 0
	DeclareVersionProcedure = 68
)

// DeclareVersion tells the server the highest cluster version that this release supports. It must be the first call of a connection.
func (c Client) DeclareVersion(ctx context.Context) error {
	return c.callForStatus(ctx, DeclareVersionProcedure, &VersionArguments{SupportedVersion: uint32(base.NewestClusterVersion)})
}
