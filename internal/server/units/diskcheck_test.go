package units

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestRequestToASlowDiskSucceedsWhenRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = requestTimeout + time.Second
		manager := &Manager{leader: metastore.NewLeader(metastore.NewStore(metadata.NewVersion1State()), nil)}
		r, timeout := &replica{link: &link{Manager: manager}, client: control.Client{HTTP: new(http.Client)}}, requestTimeout
		callSlowDisk := func(client control.Client, _ context.Context) error {
			if time.Sleep(min(duration, client.HTTP.Timeout)); client.HTTP.Timeout < duration {
				return context.DeadlineExceeded
			}
			return nil
		}
		require.ErrorIs(t, r.callWithRisingTimeout(t.Context(), &timeout, callSlowDisk), context.DeadlineExceeded)
		require.NoError(t, r.callWithRisingTimeout(t.Context(), &timeout, callSlowDisk))
	})
}
