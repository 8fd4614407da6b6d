package metadata

import (
	"cmp"
	"time"
)

// EventKind classifies an Event.
type EventKind string

// The comments name each kind's Subject.
const (
	EventFence      EventKind = "fence"      // A host.
	EventTakeover   EventKind = "takeover"   // An image.
	EventDisk       EventKind = "disk"       // A server or a unit replica.
	EventRevocation EventKind = "revocation" // An image, one of whose attachments was revoked or yielded.
	EventFailover   EventKind = "failover"   // The new leader.
	EventUnit       EventKind = "unit"       // A unit.
	EventMirror     EventKind = "mirror"     // A unit.
	EventUpgrade    EventKind = "upgrade"    // The word "cluster".
	EventHost       EventKind = "host"       // A host.
	EventHealing    EventKind = "healing"    // A machine, a disk, a slot, or the word "cluster".
)

// Event is an entry of the event log, which keeps the last MaxEvents.
type Event struct {
	Sequence uint64
	Time     Timestamp
	Kind     EventKind
	Subject  string
	Cause    string
	Detail   string
	Duration time.Duration
}

// ListEvents returns the retained events whose sequence number exceeds after, oldest first.
func (s *State) ListEvents(after uint64) (events []Event) {
	for sequence, event := range s.events.All() {
		if sequence > after {
			events = append(events, event)
		}
	}
	return events
}

func (s *State) logEvent(event Event) {
	s.last.Event++
	event.Sequence, event.Time, event.Duration = s.last.Event, s.now, cmp.Or(event.Duration, s.waited)
	s.events.Set(event.Sequence, event)
	if event.Sequence > MaxEvents {
		s.events.Delete(event.Sequence - MaxEvents)
	}
}
