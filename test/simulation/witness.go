package simulation

import "github.com/fencefs/fencefs/internal/base"

func (m *stateMachine) GetClusterVersion() base.ClusterVersion { return m.state.GetClusterVersion() }

func (m *stateMachine) ListMarkWindows() map[base.UnitID]base.MarkWindow {
	return m.state.ListMarkWindows()
}
