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

// Link is the session on which a file reaches one unit. A flush covers only
// the writes of its own session (safety rule 10), so the file keeps to this
// session, even a lost one, until a recovery replays its writes on the next.
type Link struct {
	Unit         base.UnitID
	Session      *initiator.Session
	IsThirdParty bool

	needsSend  bool
	unsentSize int // Bytes that the enqueued commands transfer.
}

// OpenLink makes at most one attempt to log in.
func (e *Epoch) OpenLink(unit base.UnitID) (Link, error) {
	session, err := e.GetUnitSession(unit)
	return Link{Unit: unit, Session: session, IsThirdParty: e.IsThirdParty(unit)}, err
}

// Links has at most one Link per unit, for one file. It is not safe for concurrent use.
type Links struct {
	links         []Link
	busyFileCount *atomic.Int32
	isBusy        bool // Counted in busyFileCount.
}

// NewLinks returns an empty set.
func (e *Epoch) NewLinks() Links { return Links{busyFileCount: &e.manager.busyFileCount} }

// Find returns the link to unit, or nil.
func (l *Links) Find(unit base.UnitID) *Link {
	for index := range l.links {
		if l.links[index].Unit == unit {
			return &l.links[index]
		}
	}
	return nil
}

// Add ignores a link to a unit that has one.
func (l *Links) Add(link Link) {
	if l.Find(link.Unit) == nil {
		l.links = append(l.links, link)
	}
}

// Clear removes every link, and leaves the sessions open.
func (l *Links) Clear() { l.links = nil }

// HasThirdParty reports whether a link leads to a third-party unit.
func (l *Links) HasThirdParty() bool {
	return slices.ContainsFunc(l.links, func(link Link) bool { return link.IsThirdParty })
}

// AppendMissingUnits appends, once each, the units of the extents in fileRange that have no link.
func (l *Links) AppendMissingUnits(units []base.UnitID, extents extentio.Map, fileRange base.FileRange) []base.UnitID {
	for extent := range extents.Clip(fileRange) {
		if l.Find(extent.Unit) == nil && !slices.Contains(units, extent.Unit) {
			units = append(units, extent.Unit)
		}
	}
	return units
}

// Enqueue passes commands, whose units must have links, to their sessions.
func (l *Links) Enqueue(commands []*extentio.Command) {
	for _, command := range commands {
		link := l.Find(command.Unit)
		link.Session.Enqueue(&command.Command)
		link.needsSend = true
		link.unsentSize += len(command.Output) + len(command.Input)
	}
}

// Send makes at most one socket write per unit. While the client has other commands in flight, more
// are likely to follow, so a small write waits for them. isBusy tells whether this file has any.
func (l *Links) Send(isBusy bool) {
	for index := range l.links {
		link := &l.links[index]
		switch {
		case !link.needsSend:
		case link.unsentSize <= maxScheduledSendSize && l.busyFileCount.Load() > 0:
			link.Session.ScheduleSend()
		default:
			link.Session.Send()
		}
		link.needsSend, link.unsentSize = false, 0
	}
	if isBusy && !l.isBusy {
		l.busyFileCount.Add(1)
	} else if !isBusy && l.isBusy {
		l.busyFileCount.Add(-1)
	}
	l.isBusy = isBusy
}
