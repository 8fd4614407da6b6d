package client

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
)

// maxScheduledSendSize is the amount of data up to which a socket write costs more than its copies.
const maxScheduledSendSize = 16 << 10

// link is the session on which an inode reaches one unit. A flush covers only
// the writes of its own session (safety rule 10), so the inode keeps to this
// session, even a lost one, until a recovery replays the log on the next.
type link struct {
	unit       base.UnitID
	session    *initiator.Session
	needsFlush bool
	needsSend  bool
	unsentSize int // Bytes that the enqueued commands transfer.

	isThirdParty bool
}

func (n *inode) findLink(unit base.UnitID) *link {
	for index := range n.links {
		if n.links[index].unit == unit {
			return &n.links[index]
		}
	}
	return nil
}

// appendUnlinkedUnits appends, once each, the units of the extents in fileRange that have no link.
func (n *inode) appendUnlinkedUnits(units []base.UnitID, fileRange base.FileRange) []base.UnitID {
	for extent := range n.extents.Clip(fileRange) {
		if n.findLink(extent.Unit) == nil && !slices.Contains(units, extent.Unit) {
			units = append(units, extent.Unit)
		}
	}
	return units
}

// selectKeyCheckUnit returns a unit that can prove the key live (safety rule 12), if possible one with a link.
// The layout must name it: no takeover waits for the fence on a unit that the file has left. A unit with
// storage of the file precedes the home unit of its holes, which an operator can remove without a fence.
// It returns 0 if only the server can give the proof.
func (n *inode) selectKeyCheckUnit(file *File) (unit base.UnitID, isLinked bool) {
	for _, isHole := range [...]bool{false, true} {
		if isHole && !n.isEmptyImage(file) {
			break
		}
		for _, extent := range n.extents {
			if (extent.State == base.NoneData) != isHole {
				continue
			}
			if unit = extent.Unit; n.findLink(unit) != nil {
				return unit, true
			}
		}
		if unit != 0 {
			break
		}
	}
	return unit, false
}

// isEmptyImage reports whether a cache of only holes proves that file has no data. The removal of its home unit then waits for the fence.
func (n *inode) isEmptyImage(file *File) bool {
	_, hasGap := n.extents.FindGap(base.FileRange{End: n.size})
	return file.isImage() && !hasGap && !n.isDeallocating()
}

// openLink returns a link whose unit has been checked for a rollback. It is called without the mutex.
func (n *inode) openLink(e *epoch, unit base.UnitID) (link, error) {
	session, err := e.getUnitSession(unit)
	if err != nil {
		return link{}, err
	}
	opened := link{unit: unit, session: session, isThirdParty: n.client.getUnit(unit).isThirdParty.Load()}
	return opened, n.verifySavedWrites(e.lifetime, opened)
}

// linkUnits adds a link for each of units. It is called by a step.
func (n *inode) linkUnits(units []base.UnitID) error {
	for _, unit := range units {
		added, err := n.openLink(n.epoch, unit)
		if err != nil {
			return err
		}
		n.mutex.Lock()
		n.links = append(n.links, added)
		n.mutex.Unlock()
	}
	return nil
}

// enqueueCommands passes commands to their sessions, and returns their count.
func (n *inode) enqueueCommands(commands []*extentio.Command, completer initiator.Completer, isOrdered bool) int {
	for _, command := range commands {
		command.Completer = completer
		command.Ordered = command.Ordered || isOrdered
		link := n.findLink(command.Unit)
		link.session.Enqueue(&command.Command)
		link.needsSend = true
		link.unsentSize += len(command.Output) + len(command.Input)
	}
	n.inFlightCount += len(commands)
	return len(commands)
}

// sendEnqueuedCommands makes at most one socket write per unit. While the client
// has other commands in flight, more are likely to follow, so a small write waits for them.
func (n *inode) sendEnqueuedCommands() {
	for index := range n.links {
		switch link := &n.links[index]; {
		case !link.needsSend:
		case link.unsentSize <= maxScheduledSendSize && n.client.busyInodeCount.Load() > 0:
			link.session.ScheduleSend()
		default:
			link.session.Send()
		}
		n.links[index].needsSend, n.links[index].unsentSize = false, 0
	}
	if isBusy := n.inFlightCount > 0; isBusy && !n.isBusy {
		n.client.busyInodeCount.Add(1)
	} else if !isBusy && n.isBusy {
		n.client.busyInodeCount.Add(-1)
	}
	n.isBusy = n.inFlightCount > 0
}
