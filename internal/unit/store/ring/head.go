package ring

// raise returns the higher value of each field.
func (h Head) raise(other Head) Head {
	return Head{max(h.Sequence, other.Sequence), max(h.FlushCounter, other.FlushCounter)}
}

// saveHead stands in for a record without changes while the log can free no slot. The checkpoint's files have their space, so flushes
// and fences continue. A frame in flight may have a lower head, so whoever applies that of a frame takes the higher.
func (e *engine) saveHead(head Head) error {
	if _, err := Sync(e); err != nil {
		return err
	}
	e.checkpoints.mutex.Lock()
	defer e.checkpoints.mutex.Unlock()
	if durable := e.GetDurableHead(); durable.raise(head) == durable {
		return nil
	}
	return e.writeCheckpointLocked(func(next *checkpointHeader) { next.DurableHead = next.DurableHead.raise(head) })
}
