package layer

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// readOnlyDevice drops the changes of a recovery, which reads none of them back.
type readOnlyDevice struct{ store.Store }

func (readOnlyDevice) Write([]byte, base.DeviceOffset) error { return nil }
func (readOnlyDevice) Deallocate(base.DeviceRange) error     { return nil }
func (readOnlyDevice) Sync() error                           { return nil }

// ReadTable returns the rows that a recovery from source would find, and changes nothing.
// Its result is exact only while no Volume writes to source.
func ReadTable(source store.Store, unitSize uint64) ([]base.LayerRow, error) {
	if unitSize > base.MaxLayeredUnitSize {
		return nil, nil
	}
	e := newEngine(Options{Device: readOnlyDevice{source}, UnitSize: unitSize})
	defer e.Close()
	e.isSynchronous = true
	_, rows, err := e.GetLayers(base.PlainHandle+1, int(base.MaxLayerHandle))
	return rows, err
}
