package replication

// SetWarnings publishes warnings for the operator to each server to which this one sends messages.
func (n *Node) SetWarnings(warnings []string) { n.transport.warnings.Store(&warnings) }

// GetWarnings returns the last warnings that member has published to this server.
func (n *Node) GetWarnings(member Member) []string { return n.transport.getGreeting(member).Warnings }

func (t *transport) getWarnings() []string {
	if warnings := t.warnings.Load(); warnings != nil {
		return *warnings
	}
	return nil
}
