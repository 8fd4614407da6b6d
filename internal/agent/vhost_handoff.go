package agent

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/client"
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

// initializeDiskLocked follows the first open of a vhost-user attachment.
func (a *attachment) initializeDiskLocked(request openRequest) (err error) {
	fingerprint, file := vhostuser.InitialFingerprint, a.file.Load()
	switch {
	case !file.HasAttachment():
		err = a.checkUnattachedDisk(request.connection)
		if err == nil {
			fingerprint = vhostuser.UnknownFingerprint
		} else if !request.connection.peer.hasVhostDisk { // It is probably plugged in after a migration, and then has new rings.
			err = nil
		}
	case request.options.RequireHandoff && !file.IsDestination():
		fingerprint, err = file.FetchFingerprint(a.table.ctx)
	}
	if err != nil {
		return err
	}
	a.disk.isNew.Store(true)
	a.disk.stop.saveFingerprint(fingerprint)
	a.disk.recordStop(vhostuser.StopOrdered) // No ring has run yet.
	return nil
}

// checkUnattachedDisk refuses a migration's destination a read-only or shared disk, unless it has another disk
// whose source confirms that its agent ran at the switchover. The servers know no source of this one.
func (a *attachment) checkUnattachedDisk(c *connection) error {
	isConfirming := func(other *attachment) bool {
		file := other.file.Load()
		return other.key.Peer == a.key.Peer && other.disk != nil && file != nil && file.HasAttachment()
	}
	guests := c.server.guests
	if !guests.mayBeIncoming(c.peer) || guests.isStartedWithoutMigration(c.peer.uuid) || slices.ContainsFunc(a.table.listAttachments(), isConfirming) {
		return nil
	}
	return fmt.Errorf("image %q is read-only or shared, so no source can confirm the migrated memory of pid %d; "+
		"put a writable vhost-user disk that is not shared before it, or use NBD", a.key.Image, a.key.Peer.PID)
}

func isRefusal(err error) bool {
	return errors.Is(err, client.ErrNoHandoff) || errors.Is(err, client.ErrOwnershipLost)
}

const revocationMessage = "a migration's destination is revoked; its requests fail"

// PrepareStart asks the source while QEMU waits, so that a refusal precedes the end of the source.
func (b *vhostBackend) PrepareStart() error {
	if !b.peer.isSystemQEMU || !b.file.IsDestination() {
		return nil
	}
	fingerprint, err := b.file.FetchFingerprint(b.ctx)
	if err == nil {
		b.disk.stop.saveFingerprint(fingerprint)
	}
	if !isRefusal(err) {
		return err
	}
	b.attachment.logFailure(revocationMessage, err)
	if !b.guests.isStartedByMigration(b.peer.uuid) {
		return b.disk.stop.removeRecord()
	}
	// No reply makes QEMU's 'cont' fail. libvirt resumes the source only if the destination exits instead of answering.
	b.attachment.logFailure("cannot kill a refused destination; run 'virsh destroy' on this host, and libvirt resumes the source", b.peer.kill())
	return b.peer.waitForExit(b.ctx)
}

func (b *vhostBackend) HandleStart(fingerprint vhostuser.Fingerprint) error {
	expected := b.disk.stop.getRecord().Fingerprint
	b.isOutdated = b.peer.isSystemQEMU && expected != vhostuser.UnknownFingerprint && fingerprint != expected && fingerprint != vhostuser.InitialFingerprint
	if b.isOutdated {
		b.attachment.logFailure("the image has been used since this copy of the guest ran; its requests fail until it is booted afresh",
			fmt.Errorf("its rings have fingerprint %#x, expected %#x", fingerprint, expected))
		return nil
	}
	err := b.file.TakeOver(b.ctx)
	if err != nil && !isRefusal(err) {
		return err
	}
	b.attachment.logFailure(revocationMessage, err)
	err = b.disk.stop.removeRecord()
	if err != nil {
		return err
	}
	if b.observeStart != nil {
		b.observeStart()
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
