package coordinator

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
)

func TestCheckNamesEachRowThatDiffersFromTheMetadata(t *testing.T) {
	f := newLayerFixture(t, 1)
	image := f.addImage(metadata.Placement{})
	f.writeBytes(image, firstBlock, 1)
	f.addSnapshot(image)
	require.Equal(t, append(f.CheckLayerTables(), f.CheckLayerPools()...), nil)
	requireProblem := func(row base.LayerRow, expected string) {
		t.Helper()
		f.check(f.runDurably([]base.UnitID{1}, func(ctx context.Context, _ base.UnitID, session *initiator.Session) error {
			return session.SetLayers(ctx, []base.LayerRow{row})
		}))
		require.Equal(t, strings.Join(f.CheckLayerTables(), "\n"), fmt.Sprintf(expected, image))
	}
	const prefix = "unit unit0: layer "
	unknown := base.LayerRow{Handle: 9, File: image, Generation: 9, State: base.LayerLive}
	requireProblem(unknown, prefix+"9 of file %d has handle 9, which the metadata has not given it")
	unknown.State = base.LayerAbsent
	f.check(f.runDurably([]base.UnitID{1}, func(ctx context.Context, _ base.UnitID, session *initiator.Session) error {
		return session.SetLayers(ctx, []base.LayerRow{unknown})
	}))
	head := base.LayerRow{Handle: 2, File: image, Generation: 2, State: base.LayerLive}
	requireProblem(head, prefix+"2 of file %d has parent 0, but the metadata has 1")
	head.State = base.LayerDeleted
	requireProblem(head, prefix+"2 of file %d is deleted, but the metadata uses it")
	head.State = base.LayerAbsent
	requireProblem(head, prefix+"2 of file %d has no row at its handle 2")
}
