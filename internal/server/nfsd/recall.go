package nfsd

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// returnPollInterval is how often a recall checks whether a stock client has returned its layout.
const returnPollInterval = 2 * time.Millisecond

// recallLayout delivers a recall, and repeats it to a stock client after each
// return. coordinator.AcceptReturn gives the reason.
func (t *term) recallLayout(ctx context.Context, recall coordinator.Recall) error {
	layout := t.findLayout(recall.Client, recall.File)
	if !layout.Stock {
		return t.sendRecall(ctx, recall)
	}
	waitContext, cancel := context.WithTimeout(ctx, callbackTimeout)
	defer cancel()
	for waitContext.Err() == nil {
		if err := t.sendStockRecall(ctx, recall, layout.StateID); err != nil {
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

// sendStockRecall sends recall and, if the client is behind its sequence number, bisects the lower ones.
// Linux discards the LAYOUTGET reply of a killed process. It answers NFS4ERR_DELAY above the number that it
// expects, and NFS4ERR_OLD_STATEID below it.
//
// An answer that may precede the reply with a grant neither releases the layout nor lowers the number.
func (t *term) sendStockRecall(ctx context.Context, recall coordinator.Recall, current metadata.StateID) error {
	// Linux accepts only the successor of the last sequence number that it saw.
	recall.StateID.Sequence = current.Sequence + 1
	// The candidates are above low, and at most high. They exclude the current number,
	// because the next leader would take a return with it for a voluntary one.
	low, high := uint32(0), current.Sequence-1
	for {
		err := t.sendRecall(ctx, recall)
		switch {
		case errors.Is(err, nfs.Error(nfsv4.NFS4ERR_NOMATCHING_LAYOUT)): // With errMayPrecedeReply. The client may have adopted the number.
			return errors.Join(err, t.advanceLayoutStateID(recall, current))
		case errors.Is(err, coordinator.ErrNotDelivered), errors.Is(err, errMayPrecedeReply):
			return err
		case errors.Is(err, nfs.Error(nfsv4.NFS4ERR_DELAY)):
			high = min(high, recall.StateID.Sequence-1)
		case !errors.Is(err, nfs.Error(nfsv4.NFS4ERR_OLD_STATEID)):
			return err
		case recall.StateID.Sequence == current.Sequence-1: // The client expects the current number.
			return errors.Join(err, t.advanceLayoutStateID(recall, current))
		default:
			low = recall.StateID.Sequence
		}
		if low >= high {
			return err
		}
		recall.StateID.Sequence = high - (high-low)/2
	}
}

// advanceLayoutStateID logs the next sequence number of the recalled layout, if that still has the stateid current.
func (t *term) advanceLayoutStateID(recall coordinator.Recall, current metadata.StateID) (err error) {
	if t.findLayout(recall.Client, recall.File).StateID == current {
		_, err = coordinator.Propose(t.coordinator, metadata.RequestID{}, metadata.RecallLayout{Client: recall.Client, File: recall.File})
	}
	return err
}

// findLayout returns the zero Layout if client holds none on file.
func (t *term) findLayout(client base.ClientID, file base.FileID) (layout metadata.Layout) {
	t.coordinator.View(func(state *metadata.State) { layout, _ = state.FindLayout(client, file) })
	return layout
}

// sendRecall sends CB_LAYOUTRECALL (RFC 8881 §20.3) on the client's newest connected back channel.
func (t *term) sendRecall(ctx context.Context, recall coordinator.Recall) error {
	sessions := t.listLoadedSessions(recall.Client)
	carrier := findCallbackSession(sessions)
	if carrier == nil {
		return errNoBackChannel
	}
	var referringCalls []nfsv4.ReferringCallList4
	layout, mayPrecedeGrant := t.findLayout(recall.Client, recall.File), false
	for _, loaded := range sessions {
		if list := loaded.listReferringCalls(recall.File); list.RclReferringCalls != nil {
			referringCalls = append(referringCalls, list)
			mayPrecedeGrant = mayPrecedeGrant || loaded.mayHaveGrantInTransit(layout)
		}
	}
	err := carrier.backChannel.call(ctx, referringCalls, newLayoutRecall(recall, t.getClientFilehandle(recall.Client, recall.File)))
	if errors.Is(err, nfs.Error(nfsv4.NFS4ERR_NOMATCHING_LAYOUT)) && (!mayPrecedeGrant || !errors.Is(err, errMayPrecedeReply)) {
		return coordinator.ErrNoMatchingLayout
	}
	if layout.Stock && errors.Is(err, errMayPrecedeReply) {
		// Linux follows CB_RECALL_SLOT with a SEQUENCE, which shows its slots in use. After a failure, the next recall asks again.
		_ = carrier.backChannel.call(ctx, nil, &nfsv4.NfsCbArgop4_OP_CB_RECALL_SLOT{
			OpcbrecallSlot: nfsv4.CbRecallSlot4args{RsaTargetHighestSlotid: carrier.fore.SlotCount - 1},
		})
	}
	return err
}

// findCallbackSession returns the last of sessions whose back channel is connected, or nil.
func findCallbackSession(sessions []*session) *session {
	for _, candidate := range slices.Backward(sessions) {
		if candidate.backChannel.isConnected() {
			return candidate
		}
	}
	return nil
}

// getClientFilehandle returns the filehandle that names file in a callback.
func (t *term) getClientFilehandle(id base.ClientID, file base.FileID) (handle []byte) {
	t.coordinator.View(func(state *metadata.State) {
		client, _ := state.GetClient(id)
		handle = encodeFilehandle(state, file, client.Stock)
	})
	return handle
}

func newLayoutRecall(recall coordinator.Recall, handle []byte) nfsv4.NfsCbArgop4 {
	return &nfsv4.NfsCbArgop4_OP_CB_LAYOUTRECALL{Opcblayoutrecall: nfsv4.CbLayoutrecall4args{
		CloraType: nfs.LayoutTypeSCSI, CloraIomode: nfsv4.Layoutiomode4(recall.Mode),
		CloraRecall: &nfsv4.Layoutrecall4_LAYOUTRECALL4_FILE{LorLayout: nfsv4.LayoutrecallFile4{
			LorFh: handle, LorStateid: formatStateID(recall.StateID),
			LorOffset: uint64(recall.Range.Start), LorLength: nfs.EncodeLength(recall.Range),
		}},
	}}
}
