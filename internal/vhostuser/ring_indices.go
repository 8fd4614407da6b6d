package vhostuser

// RingIndices are the free-running indices of a running ring.
type RingIndices struct {
	Ring int
	// The guest has made the requests before Available, and the queue has taken those before Taken.
	Available, Taken, Used uint16
	// AvailableEvent and UsedEvent are the indices after which a kick and an interrupt are due.
	AvailableEvent, UsedEvent uint16
}

// ListRingIndices describes the running rings. It does not wait for the handling of a message, during which it returns none.
func (s *Session) ListRingIndices() (rings []RingIndices) {
	if !s.mutex.TryLock() {
		return nil
	}
	defer s.mutex.Unlock()
	for _, r := range s.rings {
		if r.queue != nil {
			rings = append(rings, r.queue.getIndices(r.index))
		}
	}
	return rings
}

func (q *queue) getIndices(ringIndex int) RingIndices {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	indices := RingIndices{Ring: ringIndex, Taken: q.availableIndex, Used: q.publishedIndex}
	q.accessMemory(func() {
		indices.Available, indices.AvailableEvent, indices.UsedEvent = q.ring.AvailableIndex.Load(), q.ring.AvailableEvent.Load(), q.ring.UsedEvent.Load()
	})
	return indices
}
