package coordinator

import (
	"context"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
)

// A restore adds its heads as rollbacks. Here the unit has begun to remove a layer that the metadata still has.
func TestNewHeadUnderAHalfRemovedLayerBecomesReadable(t *testing.T) {
	f := newLayerFixture(t, 1)
	image := f.addImage(metadata.Placement{})
	f.writeBytes(image, firstBlock, 1)
	kept := f.addSnapshot(image)
	f.writeBytes(image, firstBlock, 2)
	removed := f.addSnapshot(image)
	file, _ := f.getFile(removed)
	f.check(f.runDurably([]base.UnitID{1}, func(ctx context.Context, unit base.UnitID, session *initiator.Session) error {
		return session.SetLayers(ctx, f.Clone().ListLayerRows(base.LayerDeleted, file.Layering.Layer)[unit])
	}))

	f.check(f.RollBack(t.Context(), removed, true))
	f.requireContents(image, 0, f.contents[kept])
	f.deleteFile(image)
	f.requireNoLayers()
}
