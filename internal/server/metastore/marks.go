package metastore

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// GetClusterVersion implements replication.StateMachine.
func (s *Store) GetClusterVersion() (version base.ClusterVersion) {
	s.View(func(state *metadata.State) { version = state.GetClusterVersion() })
	return version
}

// ListMarkWindows implements replication.StateMachine.
func (s *Store) ListMarkWindows() (windows map[base.UnitID]base.MarkWindow) {
	s.View(func(state *metadata.State) { windows = state.ListMarkWindows() })
	return windows
}
