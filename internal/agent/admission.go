package agent

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/agent/guest"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/vhostuser"
)

// This file gives package guest its evidence, and carries out its verdicts.

// newOpenOptions returns the role in which p opens an export with the given tag, unless its memory comes from another process.
func newOpenOptions(p peer, tag string) client.OpenOptions {
	if RoleReadOnly.isDeclaredBy(tag) {
		return client.OpenOptions{ReadOnly: true}
	}
	return client.OpenOptions{Guest: p.isSystemQEMU || RoleGuest.isDeclaredBy(tag), GuestID: p.uuid, Incoming: RoleIncoming.isDeclaredBy(tag)}
}

func (a *attachment) newGuestRequest(p peer) guest.Request {
	return guest.Request{
		Name: a.key.Image, IsReadOnly: RoleReadOnly.isDeclaredBy(a.key.Tag), IsVhostUser: a.disk != nil, HasVhostDevice: p.hasVhostDisk,
		IsDeclared: RoleIncoming.isDeclaredBy(strings.TrimPrefix(a.key.Tag, string(RoleReadOnly))),
	}
}

// fetchImage presumes a live source while the leader is of release 0.3.0. The open then tells.
func (a *attachment) fetchImage(guestID string, asksMembers bool) (guest.Image, error) {
	t := a.table
	evidence, err := t.cluster.FetchEvidence(t.ctx, client.EvidenceQuery{ImageID: a.imageID, Owner: a.key.formatOwner(), GuestID: guestID, AsksMembers: asksMembers})
	if errors.Is(err, errors.ErrUnsupported) {
		file := a.file.Load()
		isShared := file != nil && !file.HasAttachment() && !file.IsReadOnly()
		evidence, err = client.Evidence{IsShared: isShared, IsOpen: true, HasHadGuest: true, HasLiveMember: true}, nil
	}
	return guest.Image{ImageEvidence: evidence, History: t.cluster.HistoryID()}, err
}

// openForGuestLocked is the first open of a system QEMU.
func (a *attachment) openForGuestLocked(c *connection, options client.OpenOptions) (err error) {
	guests, request := a.table.guests, a.newGuestRequest(c.peer)
	request.IsDeclared = request.IsDeclared || request.IsReadOnly && request.IsVhostUser && c.hasIncomingSocket()
	var before guest.Image
	g := guests.getGuest(c.peer)
	if g.IsLoading() && (g.Phase != guest.Announced || request.IsReadOnly) && (!request.IsDeclared || request.IsVhostUser) {
		if before, err = a.fetchImage(g.ID, !request.IsReadOnly); err != nil {
			return err
		}
	}
	if g.Phase == guest.Migrating && !before.HasLiveMember && !slices.ContainsFunc(a.listPeerAttachments(), (*attachment).mayHaveSource) {
		guests.updateGuest(c.peer, guest.Guest.FinishLoading)
		g = guests.getGuest(c.peer)
	}
	verdict, err := g.Decide(request, before)
	if err != nil {
		return err
	}
	fingerprint, err := a.openByVerdictLocked(c, applyVerdict(options, verdict, g, request), verdict)
	if errors.Is(err, client.ErrNoHandoff) && g.Phase == guest.Announced && !request.IsVhostUser {
		return fmt.Errorf("another user has taken image %q since this guest had it; if the guest's source uses another image, "+
			"and a storage migration may overwrite this one, use the export name %q: %w", a.key.Image, a.key.Image+tagSeparator+string(RoleIncoming), err)
	}
	if err != nil {
		return err
	}

	image, err := a.fetchImage(g.ID, false)
	file := a.file.Load()
	image.HasLiveMember = file.IsDestination() || file.HasAttachment() && file.IsReadOnly() || image.IsShared && before.HasLiveMember
	image.HasHadGuest, image.Fingerprint, image.IsRestoreAllowed = before.HasHadGuest, fingerprint, verdict == guest.OpenPermitted
	if err == nil {
		err = a.startWatchLocked(g)
	}
	if err == nil && image.IsRestoreAllowed {
		err = file.UseRestorePermission(a.table.ctx)
	}
	if err != nil {
		return err
	}
	guests.updateGuest(c.peer, func(g guest.Guest) guest.Guest {
		g, a.record.Access, err = g.Admit(request, verdict, image)
		return g
	})
	a.access.Store(uint32(a.record.Access))
	if a.record.Access != guest.Verified && !file.IsDestination() { // A destination asks again before each start.
		a.record.ExpectedFingerprint = fingerprint
	}
	return err
}

func applyVerdict(options client.OpenOptions, verdict guest.Verdict, g guest.Guest, request guest.Request) client.OpenOptions {
	isSaved := verdict == guest.OpenManagedSave || verdict == guest.OpenByRings
	if !options.ReadOnly {
		options.MayBeIncoming = g.ID != "" && (verdict == guest.OpenJoining || verdict == guest.OpenByRings)
		options.RequireHandoff = options.RequireHandoff && verdict != guest.OpenFresh || request.IsVhostUser && (isSaved || verdict == guest.OpenJoining)
		options.RequireWritable = options.RequireWritable || isSaved || verdict == guest.OpenPermitted
		options.Exclusive = isSaved && g.Start != guest.StartUnreported
	}
	return options
}

// openByVerdictLocked returns the fingerprint with which the rings of a vhost-user disk may start.
func (a *attachment) openByVerdictLocked(c *connection, options client.OpenOptions, verdict guest.Verdict) (fingerprint uint64, err error) {
	if err = a.openFileLocked(options); err != nil || a.disk == nil {
		return vhostuser.UnknownFingerprint, err
	}
	switch file := a.file.Load(); {
	case verdict == guest.OpenPermitted:
		fingerprint = vhostuser.UnknownFingerprint
	case !file.HasAttachment():
		fingerprint, err = a.admitUnattachedDisk(c)
	case options.RequireHandoff && !file.IsDestination():
		fingerprint, err = file.FetchFingerprint(a.table.ctx)
	default:
		fingerprint = vhostuser.InitialFingerprint
	}
	if err == nil {
		a.disk.isNew.Store(true)
		a.disk.stop.saveFingerprint(fingerprint)
		a.disk.recordStop(vhostuser.StopOrdered) // No ring has run yet.
	}
	return fingerprint, err
}

// mayHaveSource is false unless a is a destination, and its image still has another member.
func (a *attachment) mayHaveSource() bool {
	if file := a.file.Load(); file == nil || !file.IsDestination() {
		return false
	}
	image, err := a.fetchImage("", false)
	return err != nil || image.HasLiveMember || image.Source != 0
}

// hasIncomingSocket stands in for the role of a read-only vhost-user socket, which cannot have a second one.
func (c *connection) hasIncomingSocket() bool {
	return slices.ContainsFunc(c.listWritableVhostSockets(), func(socket *imageSocket) bool { return socket.Role == RoleIncoming })
}

// resumeGuest records a disk that an agent of release 0.3.0 has opened, or whose guest's record is lost.
func (a *attachment) resumeGuest() {
	p, err := identifyProgram(a.key.Peer.PID)
	if err != nil || p.process != a.key.Peer || !p.isSystemQEMU {
		return
	}
	if image, err := a.fetchImage(p.uuid, false); err == nil {
		a.table.guests.updateGuest(p, func(g guest.Guest) guest.Guest { return g.Resume(a.newGuestRequest(p), image, a.getAccess()) })
		a.table.guests.publishDisks(guestRecord{process: p.process}) // The cluster's version may have risen.
	}
}

func (a *attachment) getAccess() guest.Access { return guest.Access(a.access.Load()) }

// setAccessLocked keeps a migration's downtime free of a write to the data directory: Inherited is as safe as Verified.
func (a *attachment) setAccessLocked(p peer, access guest.Access) {
	previous := a.record
	if a.phase != phaseActive || access == previous.Access {
		return
	}
	a.record.Access = access
	a.access.Store(uint32(access))
	if access == guest.Verified {
		a.record.ExpectedFingerprint = vhostuser.UnknownFingerprint
	}
	if access != guest.Verified || previous.Access != guest.Inherited || previous.ExpectedFingerprint != vhostuser.UnknownFingerprint {
		a.logFailure("cannot update an attachment record", a.table.records.save(a.record))
	}
	if !a.record.IsReadOnlyExport {
		a.table.guests.updateGuest(p, func(g guest.Guest) guest.Guest { return g.RecordAccess(a.key.Image, access) })
	}
}

// refuseGuest fails the requests of each writable disk of p, so that the guest's other copy can continue with all of them.
func (a *attachment) refuseGuest(p peer) {
	for _, other := range a.listPeerAttachments() {
		other.mutex.Lock()
		if !other.record.IsReadOnly {
			other.setAccessLocked(p, guest.Refused)
		}
		other.mutex.Unlock()
	}
}

// isDependent reports whether a is a shared disk that may serve only reads yet.
func (a *attachment) isDependent() bool {
	isDependent := a.table.guests.findGuest(a.key.Peer).GetView(a.key.Image) == guest.ViewDependent
	if isDependent {
		a.faultLog.Do(func() {
			a.logFailure("no writable disk has shown that this guest's saved memory is current, so it cannot write a shared one",
				fmt.Errorf("boot the guest afresh or, if its memory matches the disk, run 'fencefs image allow-restore %s' and restore it again", a.key.Image))
		})
	}
	return isDependent
}

// isSourceFor reports whether owner stands for the guest of a, and a is a shared disk that its memory may use.
func (a *attachment) isSourceFor(owner string) bool {
	g := a.table.guests.findGuest(a.key.Peer)
	view := g.GetView(a.key.Image)
	return owner == base.FormatGuestOwner(g.ID) && (view == guest.ViewCurrent || view == guest.ViewPending)
}

// listPeerAttachments returns the attachments of the process of a, which include a.
func (a *attachment) listPeerAttachments() []*attachment {
	return slices.DeleteFunc(a.table.listAttachments(), func(other *attachment) bool { return other.key.Peer != a.key.Peer })
}
