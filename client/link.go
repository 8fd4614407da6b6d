package client

import (
	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
)

// selectKeyCheckUnit returns a unit that can prove the key live (safety rule 12), if possible one with a link.
// The layout must name it: no takeover waits for the fence on a unit that the file has left. A unit with
// storage of the file precedes the home unit of its holes, which an operator can remove without a fence.
// It returns 0 if only the server can give the proof.
func (n *inode) selectKeyCheckUnit(file *File) (unit base.UnitID, isLinked bool) {
	hasLink := func(unit base.UnitID) bool { return n.links.Find(unit) != nil }
	if unit, isLinked = n.cache.SelectUnit(false, hasLink); unit == 0 && n.isEmptyImage(file) {
		return n.cache.SelectUnit(true, hasLink)
	}
	return unit, isLinked
}

// isEmptyImage reports whether a cache of only holes proves that file has no data. The removal of its home unit then waits for the fence.
func (n *inode) isEmptyImage(file *File) bool {
	return file.isImage() && n.cache.Covers(base.FileRange{End: n.size}) && !n.isDeallocating()
}

// openLink returns a link whose unit has been checked for a rollback. It is called without the mutex.
func (n *inode) openLink(e *session.Epoch, unit base.UnitID) (session.Link, error) {
	opened, err := e.OpenLink(unit)
	if err != nil {
		return session.Link{}, err
	}
	return opened, n.verifySavedWrites(e.Lifetime, opened)
}

// linkUnits adds a link for each of units. It is called by a step.
func (n *inode) linkUnits(units []base.UnitID) error {
	for _, unit := range units {
		added, err := n.openLink(n.epoch, unit)
		if err != nil {
			return err
		}
		n.mutex.Lock()
		n.links.Add(added)
		n.mutex.Unlock()
	}
	return nil
}

// enqueueCommands passes commands to their sessions, and returns their count.
func (n *inode) enqueueCommands(commands []*extentio.Command, completer initiator.Completer, isOrdered bool) int {
	for _, command := range commands {
		command.Completer = completer
		command.Ordered = command.Ordered || isOrdered
	}
	n.links.Enqueue(commands)
	n.inFlightCount += len(commands)
	return len(commands)
}
