package metadata

import "github.com/fencefs/fencefs/internal/base"

// UnitChanges tells the leader which units may have work after a command.
type UnitChanges struct {
	// IDs are the units whose records have changed. One can occur repeatedly.
	IDs []base.UnitID
	// AffectsAll is set by a new fence, and by a new cluster version, history or archive phase.
	AffectsAll bool
}

// GetUnitChanges describes the latest Apply.
func (s *State) GetUnitChanges() UnitChanges { return s.unitChanges }

func (c counters) affectsAllUnits(previous counters) bool {
	return c.ClusterVersion != previous.ClusterVersion || c.History.ID != previous.History.ID || c.Archive.Phase != previous.Archive.Phase
}
