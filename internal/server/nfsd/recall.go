package nfsd

import (
	"context"
	"errors"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// LAYOUTRETURN does not empty the extent cache of the Linux client. If I/O on
// the file continues, the old extents survive and take precedence over those of
// the next layout, so the client would read blocks that have been freed since.
// It drops them only when it answers a recall with NFS4ERR_NOMATCHING_LAYOUT
// while its layout stateid is still valid.
//
// So while a stock client has a file open, its LAYOUTRETURN releases nothing
// and keeps the stateid alive. The server then recalls again, the client has no
// layout left to match, and that answer is what releases the range. A server may
// always assume that a client holds more than it does (RFC 8881 §12.5.5.1).

// returnPollInterval is how often a recall checks whether a stock client has returned its layout.
const returnPollInterval = 2 * time.Millisecond

// recallLayout delivers a recall, and repeats it to a stock client after each return.
func (t *term) recallLayout(ctx context.Context, recall coordinator.Recall) error {
	layout := t.findLayout(recall.Client, recall.File)
	if !layout.Stock {
		return t.sendRecall(ctx, recall)
	}
	waitContext, cancel := context.WithTimeout(ctx, callbackTimeout)
	defer cancel()
	for waitContext.Err() == nil {
		// Linux accepts only the successor of the last sequence number that it saw. Logging
		// the increment before the client has it would leave a gap after a failover.
		recall.StateID.Sequence = layout.StateID.Sequence + 1
		if err := t.sendRecall(ctx, recall); err != nil {
			return err
		}
		recalled := layout.StateID
		pollUntil(waitContext.Done(), returnPollInterval, func() bool {
			layout = t.findLayout(recall.Client, recall.File)
			return layout.StateID != recalled
		})
	}
	return waitContext.Err()
}

// findLayout returns the zero Layout if client holds none on file.
func (t *term) findLayout(client base.ClientID, file base.FileID) (layout metadata.Layout) {
	t.coordinator.View(func(state *metadata.State) { layout, _ = state.FindLayout(client, file) })
	return layout
}

// mayKeepExtents reports whether the sender of a LAYOUTRETURN may go on using the returned extents.
func (c *compound) mayKeepExtents(command metadata.ReturnLayout) (mayKeep bool) {
	c.coordinator.View(func(state *metadata.State) {
		layout, _ := state.FindLayout(command.Client, command.File)
		mayKeep = layout.Stock && layout.StateID.Number == command.StateID.Number && state.GetOpenAccess(command.Client, command.File) != 0
	})
	return mayKeep
}

// deferReturn answers a LAYOUTRETURN by advancing the layout stateid past the
// presented one, which may include the increment of a recall.
func (c *compound) deferReturn(command metadata.ReturnLayout) (result metadata.ReturnResult, err error) {
	id := c.findLayout(command.Client, command.File).StateID
	if command.StateID.Sequence > id.Sequence+1 {
		return result, metadata.ErrBadStateID
	}
	for err == nil && id.Sequence <= command.StateID.Sequence {
		id, err = propose(c, metadata.RecallLayout{Client: command.Client, File: command.File})
	}
	return metadata.ReturnResult{StateID: id, IsPresent: true}, err
}

// sendRecall sends CB_LAYOUTRECALL (RFC 8881 §20.3) on the client's newest connected back channel.
func (t *term) sendRecall(ctx context.Context, recall coordinator.Recall) error {
	var records []metadata.Session
	t.coordinator.View(func(state *metadata.State) { records = state.ListSessions(recall.Client) })
	var carrier *session
	var referringCalls []nfsv4.ReferringCallList4
	for _, record := range records {
		loaded := t.findLoadedSession(record.ID)
		if loaded == nil {
			continue
		}
		if loaded.backChannel.isConnected() {
			carrier = loaded
		}
		if list := loaded.listReferringCalls(recall.File); list.RclReferringCalls != nil {
			referringCalls = append(referringCalls, list)
		}
	}
	if carrier == nil {
		return errNoBackChannel
	}
	err := carrier.backChannel.call(ctx, referringCalls, newLayoutRecall(recall))
	if errors.Is(err, nfs.Error(nfsv4.NFS4ERR_NOMATCHING_LAYOUT)) {
		return coordinator.ErrNoMatchingLayout
	}
	return err
}

func newLayoutRecall(recall coordinator.Recall) nfsv4.NfsCbArgop4 {
	return &nfsv4.NfsCbArgop4_OP_CB_LAYOUTRECALL{Opcblayoutrecall: nfsv4.CbLayoutrecall4args{
		CloraType: nfs.LayoutTypeSCSI, CloraIomode: nfsv4.Layoutiomode4(recall.Mode),
		CloraRecall: &nfsv4.Layoutrecall4_LAYOUTRECALL4_FILE{LorLayout: nfsv4.LayoutrecallFile4{
			LorFh: nfs.EncodeFilehandle(recall.File), LorStateid: formatStateID(recall.StateID),
			LorOffset: uint64(recall.Range.Start), LorLength: nfs.EncodeLength(recall.Range),
		}},
	}}
}
