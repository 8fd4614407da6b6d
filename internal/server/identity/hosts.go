package identity

import (
	"maps"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// foreignHostTimeout exceeds the time between a client's attempts to find its leader.
const foreignHostTimeout = 5 * time.Second

// ForeignHosts lists the hosts that have recently asked for a leader of another history. The zero value is empty.
type ForeignHosts struct {
	mutex    sync.Mutex
	contacts map[string]foreignContact
}

type foreignContact struct {
	history base.HistoryID
	time    time.Time
}

// Record notes that a client on host belongs to history.
func (s *ForeignHosts) Record(host string, history base.HistoryID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.contacts == nil {
		s.contacts = map[string]foreignContact{}
	}
	s.contacts[host] = foreignContact{history, time.Now()}
}

// List returns the history of each such host.
func (s *ForeignHosts) List() map[string]base.HistoryID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.contacts, func(_ string, contact foreignContact) bool { return time.Since(contact.time) > foreignHostTimeout })
	histories := make(map[string]base.HistoryID, len(s.contacts))
	for host, contact := range s.contacts {
		histories[host] = contact.history
	}
	return histories
}
