package daemon

import (
	"container/list"
	"context"
	"sync"
)

// HandshakeSlots bounds the connections that have not proved anything yet. At the limit it
// ends the oldest instead of delaying the newest, so stalled ones lock nobody out.
type HandshakeSlots struct {
	mutex   sync.Mutex
	pending list.List // Of context.CancelFunc, oldest first.
}

// Reserve returns a context that ends at release, or once limit newer slots are reserved.
func (s *HandshakeSlots) Reserve(parent context.Context, limit int) (ctx context.Context, release func()) {
	ctx, cancel := context.WithCancel(parent)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending.Len() == limit {
		s.pending.Remove(s.pending.Front()).(context.CancelFunc)()
	}
	element := s.pending.PushBack(cancel)
	return ctx, func() {
		cancel()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.pending.Remove(element)
	}
}
