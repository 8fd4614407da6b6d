package session

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/require"
)

func TestRevokedEpochIsNotHandedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewManager(t.Context(), Config{})
		first := m.publishEpoch(nil, 1)
		first.CheckRevocation(companion.ERR_DELAY)
		key, _ := m.DescribeKey()
		require.Equal(t, key, 1)

		first.CheckRevocation(companion.ERR_KEY_REVOKED)
		require.ErrorIs(t, context.Cause(first.Lifetime), retry.ErrTransient)
		key, _ = m.DescribeKey()
		require.Equal(t, key, 0)

		time.AfterFunc(time.Second, func() { m.publishEpoch(nil, 2) })
		second, err := m.WaitForEpoch(t.Context())
		require.NoError(t, err)
		require.Equal(t, second.Key, 2)
		require.Equal(t, []bool{first.IsFirst, second.IsFirst}, []bool{true, false})
	})
}

func TestLinksKeepTheFirstSessionToAUnit(t *testing.T) {
	links := NewManager(t.Context(), Config{}).publishEpoch(nil, 1).NewLinks()
	links.Add(Link{Unit: 1})
	links.Add(Link{Unit: 1, IsThirdParty: true})
	require.Equal(t, links.HasThirdParty(), false)

	var extents extentio.Map
	for index, unit := range []base.UnitID{2, 1, 3, 2} {
		extents.Insert(base.Extent{Range: base.NewRange(base.FileOffset(index*base.BlockSize), base.BlockSize), Unit: unit, State: base.NoneData})
	}
	require.Equal(t, links.AppendMissingUnits(nil, extents, base.WholeFile()), []base.UnitID{2, 3})
}

func TestBusyFilesAreCountedOnce(t *testing.T) {
	m := NewManager(t.Context(), Config{})
	e := m.publishEpoch(nil, 1)
	first, second := e.NewLinks(), e.NewLinks()
	first.Send(true)
	first.Send(true)
	second.Send(true)
	require.Equal(t, m.busyFileCount.Load(), 2)
	first.Send(false)
	first.Send(false)
	require.Equal(t, m.busyFileCount.Load(), 1)
}
