// Package session carries a client's commands to the units.
package session

import (
	"slices"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
)

// maxScheduledSendSize is the amount of data up to which a socket write costs more than its copies.
const maxScheduledSendSize = 16 << 10

// Traffic is what all the Sets of one client share.
type Traffic struct {
	// WrittenBytes counts the file data that has been sent.
	WrittenBytes atomic.Uint64
	busySetCount atomic.Int32 // Sets with commands in flight.
}

// Set has the sessions on which one file reaches its units. A flush covers only
// the writes of its own session (safety rule 10), so the file keeps to each
// session, even a lost one, until a recovery clears the set and replays the log.
type Set struct {
	traffic         *Traffic
	bindings        []binding
	unsentWriteSize int
	isBusy          bool // Counted in Traffic.busySetCount.
}

type binding struct {
	unit       base.UnitID
	session    *initiator.Session
	needsSend  bool
	unsentSize int // Bytes that the enqueued commands transfer.
}

// NewSet returns an empty set.
func NewSet(traffic *Traffic) Set { return Set{traffic: traffic} }

func (s *Set) findBinding(unit base.UnitID) *binding {
	for index := range s.bindings {
		if s.bindings[index].unit == unit {
			return &s.bindings[index]
		}
	}
	return nil
}

// Has reports whether unit has a session.
func (s *Set) Has(unit base.UnitID) bool { return s.findBinding(unit) != nil }

// Get returns the session of unit, which must have one.
func (s *Set) Get(unit base.UnitID) *initiator.Session { return s.findBinding(unit).session }

// Add gives session to unit, unless that has one.
func (s *Set) Add(unit base.UnitID, session *initiator.Session) {
	if !s.Has(unit) {
		s.bindings = append(s.bindings, binding{unit: unit, session: session})
	}
}

// Clear removes all sessions. The file must have no command in flight.
func (s *Set) Clear() { s.bindings = nil }

// AppendMissingUnits appends, once each, the units of the extents in fileRange that have no session.
func (s *Set) AppendMissingUnits(units []base.UnitID, extents extentio.Map, fileRange base.FileRange) []base.UnitID {
	for extent := range extents.Clip(fileRange) {
		if !s.Has(extent.Unit) && !slices.Contains(units, extent.Unit) {
			units = append(units, extent.Unit)
		}
	}
	return units
}

// Enqueue passes commands to the sessions of their units. Send must follow.
func (s *Set) Enqueue(commands []*extentio.Command) {
	for _, command := range commands {
		target := s.findBinding(command.Unit)
		target.needsSend = true
		target.unsentSize += len(command.Output) + len(command.Input)
		if !command.MustZero {
			s.unsentWriteSize += len(command.Output)
		}
		target.session.Enqueue(&command.Command)
	}
}

// Send makes at most one socket write per unit. isBusy tells whether the file has anything in flight.
// While any file of the client has, more commands are likely to follow, so a small write waits for them.
func (s *Set) Send(isBusy bool) {
	for index := range s.bindings {
		target := &s.bindings[index]
		switch {
		case !target.needsSend:
		case target.unsentSize <= maxScheduledSendSize && s.traffic.busySetCount.Load() > 0:
			target.session.ScheduleSend()
		default:
			target.session.Send()
		}
		target.needsSend, target.unsentSize = false, 0
	}
	if s.unsentWriteSize > 0 {
		s.traffic.WrittenBytes.Add(uint64(s.unsentWriteSize))
		s.unsentWriteSize = 0
	}
	if isBusy && !s.isBusy {
		s.traffic.busySetCount.Add(1)
	} else if !isBusy && s.isBusy {
		s.traffic.busySetCount.Add(-1)
	}
	s.isBusy = isBusy
}
