package agent

import "errors"

// killRevokedDestination makes libvirt fail a migration whose NBD destination has lost its image, and so keep the source.
// QEMU sends such a disk nothing at the switchover, so this follows each new session instead: a silent destination is revoked only without one.
func (a *attachment) killRevokedDestination() {
	if !a.isOpenForWriting() || a.disk != nil {
		return
	}
	source := a.table.guests.findGuest(a.key.Peer).GetMigrationSource(a.key.Image)
	if source == 0 {
		return
	}
	// libvirt ends the source of a finished migration. Asking it may fence its host, so that needs a revocation.
	for _, asksMembers := range []bool{false, true} {
		image, err := a.fetchImage("", asksMembers)
		a.logFailure("cannot check a migration's destination", ignoreIfDone(a.table.ctx, err))
		if err != nil || image.Attachment != 0 || image.Source != source || asksMembers && !image.HasLiveMember {
			return
		}
	}
	if a.isOpenForWriting() {
		a.logFailure("a migration's destination is revoked", errors.New("its source still has the image"))
		_ = a.killDestination() // It logs a failed kill.
	}
}

// isOpenForWriting reports whether the process of a has opened the image for writing, and has not closed it.
func (a *attachment) isOpenForWriting() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.phase == phaseActive && a.record.ImageID != 0 && !a.record.IsReadOnly
}
