package client

import (
	"context"
	"slices"

	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// Limits are the rates that `fencefs image limit` has set. A field of 0 is no limit.
// The client does not enforce them: a program that serves guests does.
type Limits struct {
	IOPS, BytesPerSecond uint64
}

// ExchangeLoads reports the long-term requests per second of open files, by File.ID, and
// returns the limits of those that have any. The servers use the loads to balance the units.
func (c *Client) ExchangeLoads(ctx context.Context, loadsByID map[uint64]uint64) (map[uint64]Limits, error) {
	var loads []companion.FileLoad
	for id, load := range loadsByID {
		loads = append(loads, companion.FileLoad{File: id, Load: load})
	}
	limitsByID := map[uint64]Limits{}
	for chunk := range slices.Chunk(loads, companion.MAX_LOAD_COUNT) {
		err := c.callServer(ctx, func(session *nfsclient.Session) error {
			results, err := session.Companion.ExchangeLoads(ctx, session.ClientID, chunk)
			for _, result := range results {
				limitsByID[result.File] = Limits{result.Iops, result.BytesPerSecond}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return limitsByID, nil
}
