package agent

import (
	"context"
	"strings"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/agent/blockjob"
	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/nbd"
)

// This file is the source's side of mirrorGuard.

// getOwnerActivity implements client.Config.GetOwnerActivity.
func (t *attachmentTable) getOwnerActivity(imageID uint64, owner string) client.Activity {
	for _, a := range t.listAttachments() {
		if a.imageID == imageID && a.key.formatOwner() == owner {
			a.wasQueried.Store(true)
			return a.getActivity()
		}
	}
	return t.killedSources.findRecord(sourceKey{imageID, owner}).Activity
}

func (a *attachment) getActivity() (activity client.Activity) {
	countRequests := func(operation block.Operation) uint64 { return uint64(a.counters[operation].requestCount.Load()) }
	commandLine, _ := readCommandLine(a.key.Peer.PID) // It is empty once the peer exits.
	p := classifyProgram(strings.Split(commandLine, "\x00"))
	if activity.GuestID = p.uuid; a.disk == nil && !a.isClosed.Load() && (p.isSystemQEMU || commandLine == "") {
		activity.Incarnation, activity.FlushCount, activity.IsUnflushed = a.incarnation, countRequests(block.Flush), a.isUnflushed.Load()
		activity.ModificationCount = countRequests(block.Write) + countRequests(block.Discard) + countRequests(block.WriteZeroes)
		activity.StartReadCount = a.readOrder.StartCount.Load()
	}
	return activity
}

// observeRequestsLocked returns the requests of a system QEMU that may start now, and submits the others later.
func (d nbdDevice) observeRequestsLocked(requests []*block.Request) []*block.Request {
	a := d.attachment
	for _, request := range requests {
		// After the last flush, qcow2 writes its header if it has lazy refcounts, and reads its bitmap directory for a query.
		if (request.Operation != block.Write || request.Offset != 0) && !blockjob.IsFormatRead(request) {
			a.isUnflushed.Store(request.Operation != block.Flush)
			if request.Operation != block.Read {
				a.hasUnflushedWrite.Store(isModifying(request))
			}
		}
	}
	admitted, deferred := a.readOrder.Split(requests)
	if deferred != nil {
		go func() {
			a.readOrder.Wait()
			d.Submit(deferred)
		}()
	}
	return admitted
}

func (d nbdDevice) ListRegions(ctx context.Context, offset, length int64) ([]nbd.Region, nbd.Errno) {
	d.attachment.readOrder.Wait()
	return d.resendGuard.ListRegions(ctx, offset, length)
}
