package nfsd

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// term is the NFS server's state during one term of leadership.
type term struct {
	*Server
	coordinator *coordinator.Coordinator

	mutex        sync.Mutex
	sessionsByID map[metadata.SessionID]*session // The sessions used in this term.
}

// view runs inspect on the leader's state. inspect must not block.
func (t *term) view(inspect func(*metadata.State) error) (err error) {
	t.coordinator.View(func(state *metadata.State) { err = inspect(state) })
	return err
}

func (t *term) findLoadedSession(id metadata.SessionID) *session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sessionsByID[id]
}

// loadSession returns the session of record, which it builds at the first use in this term.
func (t *term) loadSession(record metadata.Session, isInherited bool) (*session, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if loaded := t.sessionsByID[record.ID]; loaded != nil {
		return loaded, nil
	}
	parameters, err := decodeParameters(record.Parameters)
	if err != nil {
		return nil, err
	}
	loaded := &session{
		id: record.ID, fore: parameters.Fore, isInherited: isInherited,
		backChannel: newBackChannel(record.ID, parameters), slots: map[uint32]*slot{},
	}
	loaded.lifetime, loaded.cancel = context.WithCancelCause(t.coordinator.Context())
	t.sessionsByID[record.ID] = loaded
	return loaded, nil
}

// unloadIfDeleted drains and forgets a session whose replicated record is gone.
func (t *term) unloadIfDeleted(id metadata.SessionID) {
	_, err := coordinator.Query(t.coordinator, func(state *metadata.State) (metadata.Session, error) { return state.GetSession(id) })
	loaded := t.findLoadedSession(id)
	if err == nil || loaded == nil {
		return
	}
	loaded.drain()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.sessionsByID, id)
}

// unloadDeletedSessions frees the sessions of clients that have expired or restarted.
func (t *term) unloadDeletedSessions() {
	t.mutex.Lock()
	ids := slices.Collect(maps.Keys(t.sessionsByID))
	t.mutex.Unlock()
	for _, id := range ids {
		t.unloadIfDeleted(id)
	}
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
