package identity

import (
	"maps"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// strangerExpiry exceeds the time between a client's attempts to find its leader.
const strangerExpiry = 5 * time.Second

// StrangerHosts lists the hosts that have recently asked for a leader of another history. The zero value is empty.
type StrangerHosts struct {
	mutex    sync.Mutex
	contacts map[string]strangerContact
}

type strangerContact struct {
	history base.HistoryID
	time    time.Time
}

// Record notes that a client on host belongs to history.
func (s *StrangerHosts) Record(host string, history base.HistoryID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.contacts == nil {
		s.contacts = map[string]strangerContact{}
	}
	s.contacts[host] = strangerContact{history, time.Now()}
}

// List returns the history of each such host.
func (s *StrangerHosts) List() map[string]base.HistoryID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.contacts, func(_ string, contact strangerContact) bool { return time.Since(contact.time) > strangerExpiry })
	histories := make(map[string]base.HistoryID, len(s.contacts))
	for host, contact := range s.contacts {
		histories[host] = contact.history
	}
	return histories
}
