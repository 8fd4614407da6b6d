package simulation

import "github.com/fencefs/fencefs/internal/base"

func (m *stateMachine) GetClusterVersion() base.ClusterVersion { return m.state.GetClusterVersion() }

func (m *stateMachine) ListMarkWindows() map[base.UnitID]base.MarkWindow {
	return m.state.ListMarkWindows()
}

func (m *stateMachine) GetHistory() base.History { return m.state.GetHistory() }

func (m *stateMachine) BeginHistory(history base.History) { m.state.SetHistory(history) }
