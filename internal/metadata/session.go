package metadata

import (
	"encoding/binary"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// SessionID is sessionid4: the client id, then a session number that is never reused.
type SessionID [16]byte

func newSessionID(client base.ClientID, number uint64) (id SessionID) {
	binary.BigEndian.PutUint64(id[:], uint64(client))
	binary.BigEndian.PutUint64(id[8:], number)
	return id
}

// Client returns the client that the session belongs to.
func (id SessionID) Client() base.ClientID { return base.ClientID(binary.BigEndian.Uint64(id[:])) }

func (id SessionID) getNumber() uint64 { return binary.BigEndian.Uint64(id[8:]) }

// Session is an NFSv4.1 session. It is replicated, so it survives a failover.
type Session struct {
	ID        SessionID
	SlotCount uint32 // Of the fore channel.
	// Parameters holds the negotiated channel attributes and callback
	// parameters, in an encoding that belongs to the NFS server.
	Parameters []byte
}

// GetSession returns the session with the given id.
func (s *State) GetSession(id SessionID) (Session, error) {
	session, found := s.sessions.Get(id.Client(), id.getNumber())
	if !found {
		return session, ErrBadSession
	}
	return session, nil
}

// ListSessions returns the sessions of client, oldest first.
func (s *State) ListSessions(client base.ClientID) []Session { return s.sessions.Values(client) }

// CreateSession is CREATE_SESSION (RFC 8881 §18.36.4). A client's first one
// confirms it, which fences and deletes its previous incarnation. A retry with
// the same Sequence returns the same session.
type CreateSession struct {
	Client     base.ClientID
	Host       string // The authenticated sender.
	Principal  string
	Sequence   uint32
	SlotCount  uint32
	Parameters []byte
}

func (c CreateSession) apply(s *State) (Session, error) {
	client, err := s.GetClient(c.Client)
	switch {
	case err != nil:
		return Session{}, err
	case client.Host != c.Host || !client.Confirmed && client.Principal != c.Principal:
		return Session{}, ErrClientInUse
	case client.Confirmed && c.Sequence == client.CreateSequence:
		return client.LastSession, nil
	case c.Sequence != client.CreateSequence+1:
		return Session{}, fmt.Errorf("%w: got %d, expected %d", ErrMisordered, c.Sequence, client.CreateSequence+1)
	case c.SlotCount == 0 || c.SlotCount > MaxSlotsPerSession:
		return Session{}, fmt.Errorf("%w: slot count %d is not from 1 to %d", ErrInvalid, c.SlotCount, MaxSlotsPerSession)
	case len(s.sessions.Keys(c.Client)) >= MaxSessionsPerClient:
		return Session{}, fmt.Errorf("%w: %d sessions per client", ErrLimit, MaxSessionsPerClient)
	}
	if !client.Confirmed {
		s.confirmClient(client)
		client, _ = s.clients.Get(c.Client)
	}
	if err := s.checkHostLimit(client.Host, ResourceSlots, int64(c.SlotCount)); err != nil {
		return Session{}, err
	}
	s.last.Session++
	session := Session{newSessionID(c.Client, s.last.Session), c.SlotCount, c.Parameters}
	s.sessions.Set(c.Client, s.last.Session, session)
	client.Confirmed, client.CreateSequence, client.LastSession = true, c.Sequence, session
	s.clients.Set(c.Client, client)
	return session, nil
}

// UpdateSession replaces the parameters of a session, for BACKCHANNEL_CTL.
type UpdateSession struct {
	Session    SessionID
	Parameters []byte
}

func (c UpdateSession) apply(s *State) (None, error) {
	session, err := s.GetSession(c.Session)
	if err != nil {
		return None{}, err
	}
	session.Parameters = c.Parameters
	s.sessions.Set(c.Session.Client(), c.Session.getNumber(), session)
	return None{}, nil
}

// DestroySession is DESTROY_SESSION. Commands of the session that are logged later fail.
type DestroySession struct {
	Session SessionID
}

func (c DestroySession) apply(s *State) (None, error) {
	if _, err := s.GetSession(c.Session); err != nil {
		return None{}, err
	}
	if client, _ := s.clients.Get(c.Session.Client()); client.Stock {
		s.recordExpiredStockSession(client, c.Session)
	}
	s.deleteSession(c.Session)
	return None{}, nil
}

func (s *State) deleteSession(id SessionID) {
	s.sessions.Delete(id.Client(), id.getNumber())
	s.slots.DeleteGroup(id.getNumber())
	for _, slotIndex := range s.pendingWritesBySlot.Keys(id.getNumber()) {
		s.deletePendingWrite(id, slotIndex)
	}
}
