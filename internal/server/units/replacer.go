package units

import "github.com/fencefs/fencefs/internal/metadata"

// Replacer is the job that replaces replicas with free slots.
type Replacer interface {
	// CanReplace reports whether healing is on and not paused, and whether a free
	// slot remains for replica after the units that already wait for one. It does not block.
	CanReplace(unit metadata.Unit, replica metadata.Replica) bool
}

// CanReplace implements Replacer.
func (m *Manager) CanReplace(unit metadata.Unit, replica metadata.Replica) bool {
	return m.Replacer != nil && m.Replacer.CanReplace(unit, replica)
}
