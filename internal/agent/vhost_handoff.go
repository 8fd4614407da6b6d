package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/vhostuser"
	"github.com/fencefs/fencefs/internal/wait"
)

// QEMU completes a migration or a save whether or not its agent runs, and loses the dirty log with the connection. So a guest
// continues only if the previous agent confirms its stop, and only from the rings of that stop (safety rule 8).

const sourcePollInterval = 250 * time.Millisecond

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

// PrepareHandoff implements client.Observer. A destination could not recognize an outdated guest that has reset its device.
func (d *vhostDisk) PrepareHandoff(ctx context.Context) bool {
	return !d.hasOutdatedGuest.Load() && d.ringOrder.PrepareHandoff(ctx)
}

// initializeDiskLocked follows the first open of a vhost-user attachment.
func (a *attachment) initializeDiskLocked(request openRequest) (err error) {
	fingerprint, file := vhostuser.InitialFingerprint, a.file.Load()
	switch {
	case !file.HasAttachment():
		fingerprint, err = a.admitUnattachedDisk(request.connection)
	case request.options.RequireHandoff && !file.IsDestination():
		fingerprint, err = file.FetchFingerprint(a.table.ctx)
	}
	if err != nil {
		return err
	}
	if request.connection.peer.hasIncoming && !file.IsDestination() { // A destination asks again before each start.
		a.record.ExpectedFingerprint = fingerprint
		a.record.AdmitsNewRings = file.HasAttachment() && !request.options.SaveTime.IsZero() || request.connection.isHotPlugged()
	}
	a.disk.isNew.Store(true)
	a.disk.stop.saveFingerprint(fingerprint)
	a.disk.recordStop(vhostuser.StopOrdered) // No ring has run yet.
	return nil
}

// clearExpectedFingerprint precedes the first request of rings that have passed the check.
func (a *attachment) clearExpectedFingerprint() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.record.ExpectedFingerprint == vhostuser.UnknownFingerprint {
		return nil
	}
	a.record.ExpectedFingerprint = vhostuser.UnknownFingerprint
	a.updateRunVerificationLocked()
	return a.table.records.save(a.record)
}

func isRefusal(err error) bool {
	return errors.Is(err, client.ErrNoHandoff) || errors.Is(err, client.ErrOwnershipLost)
}

// refuseProcess fails the requests of each writable disk of a refused destination, so that its source can resume with all of them.
func (t *attachmentTable) refuseProcess(refused process) {
	for _, a := range t.listAttachments() {
		if a.key.Peer != refused {
			continue
		}
		a.mutex.Lock()
		if a.phase == phaseActive && !a.record.IsReadOnly {
			a.record.IsRefused = true
			a.isRefused.Store(true)
			a.logFailure("cannot update an attachment record", t.records.save(a.record))
		}
		a.mutex.Unlock()
	}
}

func (b *vhostBackend) handleRefusal(cause error) {
	b.attachment.logFailure("a migration's destination is revoked; its requests fail", cause)
	if b.guests.mayBeIncoming(b.peer) { // Otherwise the guest already runs here, and has started this disk late.
		b.attachment.table.refuseProcess(b.peer.process)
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
	if !b.guests.isStartedByMigration(b.peer.uuid) {
		return b.disk.stop.removeRecord()
	}
	// No reply makes QEMU's 'cont' fail. libvirt resumes the source only if the destination exits instead of answering.
	b.killDestination()
	return b.peer.waitForExit(b.ctx)
}

func (b *vhostBackend) killDestination() {
	b.attachment.logFailure("cannot kill a refused destination; run 'virsh destroy' on this host, and libvirt resumes the source", b.peer.kill())
}

// watchSource kills a destination as soon as PrepareStart is certain to. For a paused guest, that call follows the end of the source.
func (b *vhostBackend) watchSource(ctx context.Context) {
	for ctx.Err() == nil && b.file.IsDestination() && b.guests.mayBeIncoming(b.peer) && b.guests.isStartedByMigration(b.peer.uuid) {
		if err := b.file.CheckSource(ctx); errors.Is(err, client.ErrNoHandoff) {
			b.handleRefusal(err)
			b.killDestination()
			return
		}
		wait.Sleep(ctx, sourcePollInterval)
	}
}

// detectOutdatedRings reports whether rings that start with fingerprint do not continue the stop with expected. New rings prove
// no boot, because a wake-up from a suspend to RAM resets the device and keeps the guest's caches. So a restored guest
// needs a dated save to start with them, and a verdict on memory from another process lasts as long as this one.
func (b *vhostBackend) detectOutdatedRings(fingerprint, expected vhostuser.Fingerprint) bool {
	a := b.attachment
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isFirstStart := a.record.ExpectedFingerprint != vhostuser.UnknownFingerprint
	isRestore := isFirstStart && b.peer.hasVhostDisk && !a.record.AdmitsNewRings && !RoleIncoming.isDeclaredBy(a.key.Tag)
	isAdmitted := expected == vhostuser.UnknownFingerprint || fingerprint == expected || fingerprint == vhostuser.InitialFingerprint && !isRestore
	if !isAdmitted && !a.record.IsOutdated && (isFirstStart || b.file.IsDestination()) && a.phase == phaseActive {
		a.record.IsOutdated = true
		a.updateRunVerificationLocked()
		b.disk.hasOutdatedGuest.Store(true)
		a.logFailure("cannot update an attachment record", a.table.records.save(a.record))
	}
	return !isAdmitted || a.record.IsOutdated
}

func (b *vhostBackend) HandleStart(fingerprint vhostuser.Fingerprint) error {
	expected := b.disk.stop.getRecord().Fingerprint
	b.isOutdated = b.peer.isSystemQEMU && b.detectOutdatedRings(fingerprint, expected)
	if b.isOutdated {
		cause := fmt.Errorf("its rings have fingerprint %#x, expected %#x", fingerprint, expected)
		if fingerprint == vhostuser.InitialFingerprint {
			cause = errors.New("it has reset its device, and its save is not dated after the image's last write; restore a save that is current with the socket of 'agent attach --incoming'")
		}
		b.attachment.logFailure("the image has been used since this copy of the guest ran; its requests fail until it is booted afresh in a new QEMU", cause)
		return nil
	}
	var err error
	if !b.attachment.isRefused.Load() {
		err = b.file.TakeOver(b.ctx)
	}
	if isRefusal(err) {
		b.handleRefusal(err)
	} else if err != nil {
		return err
	}
	b.attachment.logFailure("cannot record the start of a restored guest; its requests will fail after a restart of the agent", b.attachment.clearExpectedFingerprint())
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
