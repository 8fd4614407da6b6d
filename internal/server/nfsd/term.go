package nfsd

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// termScope limits connections to one term of this server: the current one, or
// on a follower the next. Its end closes them, for two reasons. Sequence numbers
// are not logged for every request, so a later term could not recognize a delayed
// WRITE that its client has long since repeated elsewhere (safety rule 6). And
// a client binds its back channel only when it connects.
type termScope struct {
	lifetime context.Context
	cancel   context.CancelFunc
	term     atomic.Pointer[term] // nil until the term begins.
}

func newTermScope() *termScope {
	scope := &termScope{}
	scope.lifetime, scope.cancel = context.WithCancel(context.Background())
	return scope
}

// term is the NFS server's state during one term of leadership.
type term struct {
	*Server
	coordinator *coordinator.Coordinator
	lockWaiters *lockWaiters

	mutex        sync.Mutex
	sessionsByID map[metadata.SessionID]*session // The sessions used in this term.
}

func (s *Server) beginTerm(leader *coordinator.Coordinator) *term {
	t := &term{Server: s, coordinator: leader, lockWaiters: newLockWaiters(), sessionsByID: map[metadata.SessionID]*session{}}
	s.scope.Load().term.Store(t)
	return t
}

func (s *Server) endTerm() { s.scope.Swap(newTermScope()).cancel() }

// getTerm returns nil unless this server leads.
func (s *Server) getTerm() *term { return s.scope.Load().term.Load() }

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

// listLoadedSessions returns the sessions of client that have been used in this term, oldest first.
func (t *term) listLoadedSessions(client base.ClientID) (sessions []*session) {
	var records []metadata.Session
	t.coordinator.View(func(state *metadata.State) { records = state.ListSessions(client) })
	for _, record := range records {
		if loaded := t.findLoadedSession(record.ID); loaded != nil {
			sessions = append(sessions, loaded)
		}
	}
	return sessions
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
	loaded.lifetime, loaded.cancel = context.WithCancelCause(coordinator.WithSender(t.coordinator.Context(), record.ID.Client()))
	t.sessionsByID[record.ID] = loaded
	return loaded, nil
}

func (t *term) isSessionDeleted(id metadata.SessionID) bool {
	_, err := coordinator.Query(t.coordinator, func(state *metadata.State) (metadata.Session, error) { return state.GetSession(id) })
	return err != nil
}

// unloadIfDeleted drains and unloads a session whose replicated record is gone.
func (t *term) unloadIfDeleted(id metadata.SessionID) {
	isDeleted, loaded := t.isSessionDeleted(id), t.findLoadedSession(id)
	if !isDeleted || loaded == nil {
		return
	}
	loaded.drain()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.sessionsByID, id)
}

// maintainSessions renews the leases that running requests hold (RFC 8881 §8.3),
// and frees the sessions of clients that have expired or restarted.
func (t *term) maintainSessions() {
	t.mutex.Lock()
	sessions := slices.Collect(maps.Values(t.sessionsByID))
	t.mutex.Unlock()
	for _, loaded := range sessions {
		if loaded.isHoldingLease() {
			t.coordinator.RenewLease(loaded.id.Client())
		}
		// A drain waits for the session's I/O, which must not delay the next renewals.
		if t.isSessionDeleted(loaded.id) && !loaded.isUnloading.Swap(true) {
			go t.unloadIfDeleted(loaded.id)
		}
	}
}
