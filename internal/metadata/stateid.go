package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// StateNumber is the "other" field of a stateid. It starts at 1 and is never reused.
type StateNumber uint64

// StateID is stateid4 (RFC 8881 §8.2). In an argument, Sequence 0 means the current one.
type StateID struct {
	Number   StateNumber
	Sequence uint32
}

func (id StateID) next() StateID {
	id.Sequence = max(id.Sequence+1, 1)
	return id
}

// checkSequence compares a presented stateid with the current one (RFC 8881 §8.2.2).
func (id StateID) checkSequence(presented StateID) error {
	switch distance := int32(presented.Sequence - id.Sequence); {
	case presented.Sequence == 0 || distance == 0:
		return nil
	case distance < 0:
		return ErrOldStateID
	default:
		return ErrBadStateID
	}
}

// StateKind is what a stateid stands for.
type StateKind uint8

// The kinds of stateid.
const (
	KindOpen StateKind = iota + 1
	KindLock
	KindLayout
)

type stateReference struct {
	Kind StateKind
	File base.FileID
}

// StateInfo describes a valid stateid.
type StateInfo struct {
	Kind       StateKind
	File       base.FileID
	Current    StateID
	Access     ShareMode // Of the open, or of the lock's open. 0 for a layout.
	Attachment base.AttachmentID
}

// ResolveStateID validates a stateid of client. The caller compares the file
// and the kind. Layout operations run in parallel, so any earlier sequence
// number of a layout stateid is accepted (RFC 8881 §12.5.5.2.1.4).
func (s *State) ResolveStateID(client base.ClientID, id StateID) (StateInfo, error) {
	reference, found := s.stateIDs.Get(client, id.Number)
	if !found {
		return StateInfo{}, ErrBadStateID
	}
	info := StateInfo{Kind: reference.Kind, File: reference.File}
	switch reference.Kind {
	case KindOpen:
		open, _ := s.opens.Get(reference.File, id.Number)
		info.Current, info.Access, info.Attachment = open.StateID, open.Access, open.Attachment
	case KindLock:
		lock, _ := s.locks.Get(reference.File, id.Number)
		open, _ := s.opens.Get(reference.File, lock.Open)
		info.Current, info.Access, info.Attachment = lock.StateID, open.Access, open.Attachment
	case KindLayout:
		layout, _ := s.FindLayout(client, reference.File)
		info.Current, info.Attachment = layout.StateID, layout.Attachment
		if layout.Stock || info.Attachment == 0 {
			info.Attachment = s.findClientAttachment(client, reference.File)
		}
		if int32(id.Sequence-layout.StateID.Sequence) < 0 {
			return info, nil
		}
	}
	return info, info.Current.checkSequence(id)
}

// issueStateID registers a new stateid. Its sequence number is 0 until the caller advances it.
func (s *State) issueStateID(id base.ClientID, file base.FileID, kind StateKind) (StateID, error) {
	client, err := s.GetClient(id)
	if err != nil {
		return StateID{}, err
	}
	if client.StateIDCount++; client.StateIDCount > MaxStateIDsPerClient {
		return StateID{}, fmt.Errorf("%w: %d stateids per client", ErrLimit, MaxStateIDsPerClient)
	}
	if err := s.checkHostLimit(client.Host, ResourceOpens, 1); err != nil && kind != KindLayout {
		return StateID{}, err
	}
	s.clients.Set(id, client)
	s.last.State++
	s.stateIDs.Set(id, s.last.State, stateReference{kind, file})
	return StateID{Number: s.last.State}, nil
}

func (s *State) deleteStateID(id base.ClientID, stateID StateID) {
	if _, found := s.stateIDs.Get(id, stateID.Number); !found {
		return
	}
	s.stateIDs.Delete(id, stateID.Number)
	client, _ := s.clients.Get(id)
	client.StateIDCount--
	s.clients.Set(id, client)
}

// FreeStateID is FREE_STATEID (RFC 8881 §18.38). Only a lock stateid without locks can be freed.
type FreeStateID struct {
	Client  base.ClientID
	StateID StateID
}

func (c FreeStateID) apply(s *State) (None, error) {
	info, err := s.ResolveStateID(c.Client, c.StateID)
	if err != nil {
		return None{}, err
	}
	lock, found := s.locks.Get(info.File, c.StateID.Number)
	if !found || len(lock.Shared)+len(lock.Exclusive) > 0 {
		return None{}, ErrLocksHeld
	}
	s.deleteLockState(lock)
	return None{}, nil
}

func checkRangeCount(first, second RangeSet) error {
	if len(first)+len(second) > MaxRangesPerStateID {
		return fmt.Errorf("%w: %d ranges per stateid", ErrLimit, MaxRangesPerStateID)
	}
	return nil
}
