package nfsd

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// term is the NFS server's state during one term of leadership.
type term struct {
	*Server
	coordinator *coordinator.Coordinator

	mutex        sync.Mutex
	sessionsByID map[metadata.SessionID]*session // The sessions used in this term.
}

func (s *Server) newTerm(leader *coordinator.Coordinator) *term {
	return &term{Server: s, coordinator: leader, sessionsByID: map[metadata.SessionID]*session{}}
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
