package coordinator

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestLayoutAboveTheZeroedReserveIsRefused(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitSize: 4 * units.ZeroedReserve}, nil)
	_, err := f.addHost("host").requestLayout(f.createFile("file"), base.IOModeReadWrite, base.FileRange{End: 2 * units.ZeroedReserve})
	f.requireError(err, metadata.ErrTooManyExtents)
}
