package client

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/client/internal/layout"
	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/retention"
)

// An image's overwrites are retained even if they go through the server, so that
// a sync carries them in one call. That needs what a direct write needs, except
// a session: a write layout, whose recall saves them before a takeover, and
// committed extents, so that they cannot fail for lack of space (safety rule 10).
//
// The records of a log take either all this path or all the direct one. They are
// held until a step saves them, and belong to no batch.

// mediatedHoldFactor multiplies Config.HoldTimeout for these records. Sending them early
// does not shorten their sync, and costs the leader a call. See journal/decisions/mediated-io.md.
const mediatedHoldFactor = 5

// startMediatedMutation retains a mutation for the server if it can, and otherwise sends it at once.
func (n *inode) startMediatedMutation(request *Request) (prerequisite step, isStarted bool) {
	canHold := request.Operation == OperationWrite && n.isImageTaken() && n.client.config.HoldTimeout > 0 && !request.file.attachment.isWriteThrough &&
		extentio.AlignOutward(request.remaining, base.SectorSize) == request.remaining
	if canHold && !n.cache.Covers(request.remaining) && !request.hasListedExtents {
		return (*inode).listExtents, false
	}
	if !canHold || !n.cache.IsWritten(request.remaining) {
		return n.afterDrain((*inode).mutateThroughServer), false
	}
	if n.log.IsEmpty() {
		n.log.ScheduleSave(time.Now().Add(mediatedHoldFactor * n.client.config.HoldTimeout))
	} else if !n.log.IsMediated() {
		return n.startSaving(), false
	}
	for !request.remaining.IsEmpty() {
		sectors := request.remaining.Intersect(base.NewRange(request.remaining.Start, retention.MaxRecordSize))
		if err := n.appendRecord(request.file, retention.Record{Range: sectors, Data: request.getData(sectors)}); err != nil {
			return n.afterDrain((*inode).mutateThroughServer), false
		}
		n.log.Mediate()
		request.remaining.Start = sectors.End
	}
	n.complete(request, nil)
	return nil, true
}

// listExtents gets the layout of an image from request on, without allocating.
// If that is refused, the request is sent at once and gets the reason.
func (n *inode) listExtents(request *Request) error {
	request.hasListedExtents = true
	plan := layout.PlanListing(extentio.AlignOutward(request.remaining, base.BlockSize).Start, true)
	n.epoch.CheckRevocation(n.fetchLayout(request.file, plan))
	return nil
}

// saveIfDue starts the attempt to save a mediated log that no request causes.
func (n *inode) saveIfDue(now time.Time) {
	if n.log.IsSaveDue(now) && !n.isStepRunning && n.isUsable() {
		n.startStep((*inode).saveMediatedLog, nil)
	}
}

// saveMediatedLog is the step that makes the records durable. It leaves the loss of the file to a recovery.
func (n *inode) saveMediatedLog(request *Request) (err error) {
	file := n.writers[0]
	if n.holder != file && file.hasUserEnded() { // A WRITE would take the image from a live candidate.
		err = n.retakeImage(file)
	}
	if err == nil {
		err = n.confirmWaitingSyncs(file, func() error { return n.writeLogThroughServer(file) })
	}
	isRejected := errors.Is(err, ErrWriteRejected)
	n.mutex.Lock()
	// Without a write layout, the server delays the rejected records until the recall has been answered.
	blocksRecall := request == nil && len(n.recalls) > 0 && n.log.IsRejected() &&
		(nfsclient.HasStatus(err, nfsv4.NFS4ERR_DELAY) || errors.Is(err, companion.ERR_DELAY))
	switch {
	case err == nil:
		if n.log.IsRejected() {
			n.invalidateAllExtents()
		}
		n.log.ReleaseMediated()
	case isRejected:
		isFirstRejection := !n.log.IsRejected()
		n.recordRejection(err)
		if isFirstRejection { // The request may no longer need an empty log.
			isRejected, err = false, nil
		}
	case !retry.IsTransient(err):
		n.log.RequireRecovery()
		err = nil
	}
	n.mutex.Unlock()
	if isRejected || blocksRecall {
		return n.resolveRejection(request)
	}
	return err
}

// writeLogThroughServer durably applies all records, in order. If a unit or the
// pool does not accept one, the error wraps ErrWriteRejected. It is also transient while that space is being freed.
func (n *inode) writeLogThroughServer(file *File) error {
	n.waitForDeallocation()
	var options nfsclient.MutationOptions
	if !file.isImage() { // The server refuses a late write to an image by its attachment.
		options.Key = n.epoch.Key
	}
	err := n.writeRecordsThroughServer(file, n.log.All(), options)
	if isServerRejection(err) { // A later record may replace the block that failed.
		err = n.writeRecordsThroughServer(file, slices.Values(n.log.ListLiveRecords(file.isImage())), options)
	}
	if isServerRejection(err) || nfsclient.HasStatus(err, nfs.StatusSpaceReturning) {
		return fmt.Errorf("%w: %w", ErrWriteRejected, err)
	}
	return err
}

// isServerRejection reports whether the server has failed a write, but not because the file is gone or has another writer.
func isServerRejection(err error) bool {
	_, isStatus := errors.AsType[nfs.Error](err)
	return isStatus && !retry.IsTransient(err) && mayReplaySucceedLater(err)
}

func (n *inode) writeRecordsThroughServer(file *File, records iter.Seq[retention.Record], options nfsclient.MutationOptions) error {
	var writes []nfsclient.Write
	for record := range records {
		if record.Data != nil {
			data := record.Data[:len(record.Data)-int(record.PaddingSize)]
			writes = append(writes, nfsclient.Write{Offset: record.Range.Start, Data: data})
			continue
		}
		_, err := n.writeThroughServer(file, writes, options)
		writes = nil
		if err == nil {
			err = n.epoch.Server.WriteZeroes(n.client.lifetime, n.id, file.stateID, record.Range, options)
		}
		if err != nil {
			return err
		}
	}
	_, err := n.writeThroughServer(file, writes, options)
	return err
}
