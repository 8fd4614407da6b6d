package session

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/cpucache"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/fairness"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
)

const (
	// maxScheduledSendSize is the amount of data up to which a socket write costs more than its copies.
	maxScheduledSendSize = 16 << 10
	// minBackgroundSendSize is the amount of data from which those copies cost far more than waking another thread.
	minBackgroundSendSize = 128 << 10
)

// Link is the session on which a file reaches one unit. A flush covers only
// the writes of its own session (safety rule 10), so the file keeps to this
// session, even a lost one, until a recovery replays its writes on the next.
// A command that must follow the file's earlier ones goes through Links.Enqueue, because those may not have reached Session.
type Link struct {
	Unit         base.UnitID
	Session      *initiator.Session
	IsThirdParty bool

	flow          fairness.Flow
	unflushedSize int    // Bytes written since the latest flush.
	pacer         *pacer // Nil until the first large transfer, and for a third-party unit.

	needsSend  bool
	unsentSize int // Bytes that the enqueued commands transfer.
	outputSize int // Those that they write.
}

// OpenLink makes at most one attempt to log in.
func (e *Epoch) OpenLink(unit base.UnitID) (Link, error) {
	session, err := e.GetUnitSession(unit)
	return Link{Unit: unit, Session: session, IsThirdParty: e.IsThirdParty(unit), flow: e.manager.getUnit(unit).flows.NewFlow()}, err
}

// enqueue passes command to the session, or to the pacer. isBulk says that it belongs to a large transfer.
func (l *Link) enqueue(command *initiator.Command, isBulk bool) {
	if l.IsThirdParty {
		l.Session.Enqueue(command)
		return
	}
	if l.unflushedSize += len(command.Output); isFlush(command) {
		if l.unflushedSize > 0 && l.unflushedSize < minBulkSize {
			command.CDB.SetGroupNumber(fairness.SmallFlushGroup)
			l.flow.RecordSmallFlush(time.Now())
		}
		l.unflushedSize = 0
	}
	if l.pacer == nil && isBulk {
		l.pacer = &pacer{session: l.Session, flow: l.flow}
	}
	if l.pacer == nil {
		l.Session.Enqueue(command)
	} else {
		l.pacer.enqueue(command, isBulk)
	}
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

// Prefetch precedes a request.
func (l *Links) Prefetch() { cpucache.PrefetchSlice(l.links) }

// Add ignores a link to a unit that has one.
func (l *Links) Add(link Link) {
	if l.Find(link.Unit) == nil {
		l.links = append(l.links, link)
	}
}

// MarkUnits adds the unit of each link to isLinked.
func (l *Links) MarkUnits(isLinked map[base.UnitID]bool) {
	for index := range l.links {
		isLinked[l.links[index].Unit] = true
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

// LimitTransferSize returns how much of size bytes one command should transfer, so that it fits the smallest window of a pacer.
func (l *Links) LimitTransferSize(size int) int {
	if size > pacedTransferSize && slices.ContainsFunc(l.links, func(link Link) bool { return link.pacer != nil && link.pacer.isPacing() }) {
		return pacedTransferSize
	}
	return size
}

// HasWaitingCommands reports whether a pacer has commands that wait for a later round.
func (l *Links) HasWaitingCommands() bool {
	return slices.ContainsFunc(l.links, func(link Link) bool { return link.pacer != nil && link.pacer.hasWaitingCommands() })
}

// Enqueue passes commands, whose units must have links, to their sessions.
func (l *Links) Enqueue(commands []*extentio.Command) {
	size := 0
	for _, command := range commands {
		size += len(command.Output) + len(command.Input)
	}
	for _, command := range commands {
		link := l.Find(command.Unit)
		link.enqueue(&command.Command, size >= minBulkSize)
		link.needsSend = true
		link.unsentSize += len(command.Output) + len(command.Input)
		link.outputSize += len(command.Output)
	}
}

// Send makes at most one socket write per unit. While the client has other commands in flight, more
// are likely to follow, so a small write waits for them. isBusy tells whether this file has any.
func (l *Links) Send(isBusy bool) {
	for index := range l.links {
		link := &l.links[index]
		switch {
		case !link.needsSend:
		case link.outputSize >= minBackgroundSendSize:
			link.Session.SendInBackground()
		case link.unsentSize <= maxScheduledSendSize && l.busyFileCount.Load() > 0:
			link.Session.ScheduleSend()
		default:
			link.Session.Send()
		}
		link.needsSend, link.unsentSize, link.outputSize = false, 0, 0
	}
	if isBusy && !l.isBusy {
		l.busyFileCount.Add(1)
	} else if !isBusy && l.isBusy {
		l.busyFileCount.Add(-1)
	}
	l.isBusy = isBusy
}
