package companiond

import (
	"context"
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/server/units"
)

func (s *service) CompanionV1CloseSessions(ctx context.Context, arguments *companion.UnitsArguments) (*companion.StatusResult, error) {
	ctx, cancel := context.WithTimeout(ctx, companion.MaxWait)
	defer cancel()
	return s.serveStatus(arguments.Client, func(c caller) error {
		err := c.checkKey(arguments.Key)
		if err != nil {
			return err
		}
		err = c.Units.CloseSessions(ctx, base.UnitID(arguments.Unit), c.client.Key)
		switch {
		case errors.Is(err, units.ErrCannotCloseSessions):
			return companion.ERR_INVALID
		case err != nil:
			return companion.ERR_DELAY
		default:
			return nil
		}
	})
}
