package agent

import (
	"context"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/agent/guest"
	"github.com/fencefs/fencefs/internal/vhostuser"
)

// QEMU completes a migration or a save whether or not its agent runs, and loses the dirty log with the connection. So a guest
// continues only if the previous agent confirms its stop, and only from the rings of that stop (safety rule 8).

// GetFingerprint implements client.FingerprintObserver.
func (d *vhostDisk) GetFingerprint() (fingerprint uint64, hasStopped bool) {
	if session := d.getRunningSession(); session != nil {
		fingerprint = session.GetUnchangedFingerprint()
		if fingerprint != vhostuser.UnknownFingerprint {
			return fingerprint, true
		}
	}
	record := d.stop.getRecord()
	return record.Fingerprint, record.IsComplete
}

// PrepareHandoff implements client.Observer. The overtaken requests may be waiting for their limits.
func (d *vhostDisk) PrepareHandoff(ctx context.Context) bool {
	if !d.getAccess().MayMigrate() {
		return false
	}
	defer d.suspendLimits()()
	return d.ringOrder.PrepareHandoff(ctx)
}

func isRefusal(err error) bool {
	return errors.Is(err, client.ErrNoHandoff) || errors.Is(err, client.ErrOwnershipLost)
}

func (b *vhostBackend) handleRefusal(cause error) {
	b.attachment.logFailure("a migration's destination is revoked; its requests fail", cause)
	if b.guests.getGuest(b.peer).Phase != guest.Running { // Otherwise the guest already runs here, and has started this disk late.
		b.attachment.refuseGuest(b.peer)
	}
}

// PrepareStart asks the source while QEMU waits, so that a refusal precedes the end of the source.
func (b *vhostBackend) PrepareStart() error {
	var fingerprint vhostuser.Fingerprint
	var err error
	switch {
	case b.peer.isSystemQEMU && b.file.IsDestination():
		fingerprint, err = b.file.FetchFingerprint(b.ctx)
	case !b.hasAttachment && b.disk.stop.getRecord().isInitial():
		fingerprint, err = b.attachment.confirmUnattachedDisk(b.ctx)
	default:
		return nil
	}
	if err == nil {
		b.disk.stop.saveFingerprint(fingerprint)
	}
	if !isRefusal(err) {
		return err
	}
	b.handleRefusal(err)
	if b.guests.getGuest(b.peer).Start != guest.StartMigration {
		return b.disk.stop.removeRecord()
	}
	return b.attachment.killDestination()
}

// killDestination replaces a reply, none of which makes QEMU's 'cont' fail. libvirt resumes the source only if the destination exits instead of answering.
func (a *attachment) killDestination() error {
	a.logFailure("cannot kill a refused destination; run 'virsh destroy' on this host, and libvirt resumes the source", a.key.Peer.kill())
	return a.key.Peer.waitForExit(a.table.ctx)
}

// checkRings reports whether rings that start with fingerprint may be served.
func (b *vhostBackend) checkRings(fingerprint vhostuser.Fingerprint) bool {
	a, expected := b.attachment, b.disk.stop.getRecord().Fingerprint
	a.mutex.Lock()
	previous := a.record.Access
	access := previous.CheckRings(fingerprint, expected)
	isAdmitted := access == guest.Verified
	a.setAccessLocked(b.peer, access)
	a.mutex.Unlock()
	if !isAdmitted {
		a.logFailure("the image may have been used since this copy of the guest ran; its requests fail until a new QEMU starts",
			fmt.Errorf("its rings have fingerprint %#x, expected %#x; boot the guest afresh or, if its memory matches the disks, "+
				"run 'fencefs image allow-restore %s' and restore it again", fingerprint, expected, a.key.Image))
	}
	if !isAdmitted && previous == guest.Unverified {
		a.refuseGuest(b.peer)
	}
	return isAdmitted
}

func (b *vhostBackend) HandleStart(fingerprint vhostuser.Fingerprint) error {
	if b.isOutdated = b.peer.isSystemQEMU && !b.checkRings(fingerprint); b.isOutdated {
		return nil
	}
	if err := b.file.TakeOver(b.ctx); isRefusal(err) {
		b.handleRefusal(err)
	} else if err != nil {
		return err
	}
	if err := b.disk.stop.removeRecord(); err != nil {
		return err
	}
	if b.hasAttachment {
		b.guests.updateGuest(b.peer, guest.Guest.RecordRun)
	}
	b.disk.recordStart(b.session, b.mayBePaused, b.peer.isSystemQEMU)
	b.mayBePaused = false
	return nil
}

// HandleStop syncs, because QEMU sends no flush when it stops a guest. The client keeps rejected writes, so the stop is
// recorded without them: File.RecordHandoff and the admission of a destination each require a sync of their own.
func (b *vhostBackend) HandleStop(kind vhostuser.StopKind, state vhostuser.RingState) {
	b.lastStop = kind
	if b.isOutdated {
		return
	}
	var err error
	if kind != vhostuser.StopDisconnected && !b.isReadOnly {
		err = b.file.Sync(b.ctx)
		_ = b.convertError(ignoreIfDone(b.ctx, err)) // It logs the error.
	}
	if (err == nil || errors.Is(err, client.ErrWriteRejected)) && kind != vhostuser.StopUnordered && state.Fingerprint != vhostuser.UnknownFingerprint {
		b.disk.stop.saveRecord(stopRecord{state, kind == vhostuser.StopDisconnected})
	}
	b.disk.recordStop(kind)
}

func (b *vhostBackend) HandleIdle() { b.disk.stop.markComplete() }
