package metadata

import (
	"cmp"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// Lock is an advisory byte-range lock with POSIX semantics (RFC 8881 §9).
type Lock struct {
	Client    base.ClientID
	Owner     string
	Range     base.FileRange
	Exclusive bool
}

// LockDeniedError reports the lock that conflicts with a request (NFS4ERR_DENIED).
type LockDeniedError struct {
	Lock Lock
}

func (e *LockDeniedError) Error() string {
	return fmt.Sprintf("bytes %d to %d are locked by client %d", e.Lock.Range.Start, e.Lock.Range.End, e.Lock.Client)
}

// lockState holds the locks of one lock-owner on one file.
type lockState struct {
	StateID           StateID
	File              base.FileID
	Client            base.ClientID
	Owner             string
	Open              StateNumber
	Shared, Exclusive RangeSet // Disjoint.
}

func (l lockState) countRanges() int { return len(l.Shared) + len(l.Exclusive) }

// TestLock is LOCKT. It returns a *LockDeniedError if another owner's lock conflicts with lock.
func (s *State) TestLock(file base.FileID, lock Lock) error {
	if lock.Range.IsEmpty() {
		return fmt.Errorf("%w: empty lock range", ErrInvalid)
	}
	for _, other := range s.locks.Scan(file) {
		if other.Client == lock.Client && other.Owner == lock.Owner {
			continue
		}
		if first, end := other.Exclusive.findOverlap(lock.Range); first < end {
			return &LockDeniedError{Lock{other.Client, other.Owner, other.Exclusive[first], true}}
		}
		if first, end := other.Shared.findOverlap(lock.Range); first < end && lock.Exclusive {
			return &LockDeniedError{Lock{other.Client, other.Owner, other.Shared[first], false}}
		}
	}
	return nil
}

// LockRange is LOCK (RFC 8881 §18.10). It returns the lock stateid.
type LockRange struct {
	Client base.ClientID
	File   base.FileID
	// StateID is a lock stateid, or an open stateid together with Owner.
	StateID   StateID
	Owner     string
	Range     base.FileRange
	Exclusive bool
}

func (c LockRange) apply(s *State) (StateID, error) {
	state, err := c.findOrCreateState(s)
	if err != nil {
		return StateID{}, err
	}
	requiredAccess := ShareRead
	if c.Exclusive {
		requiredAccess = ShareWrite
		state.Shared, state.Exclusive = state.Shared.Subtract(c.Range), state.Exclusive.Add(c.Range)
	} else {
		state.Shared, state.Exclusive = state.Shared.Add(c.Range), state.Exclusive.Subtract(c.Range)
	}
	if open, _ := s.opens.Get(c.File, state.Open); open.Access&requiredAccess == 0 {
		return StateID{}, ErrOpenMode
	}
	if err := s.TestLock(c.File, Lock{c.Client, state.Owner, c.Range, c.Exclusive}); err != nil {
		return StateID{}, err
	}
	id, err := s.advanceLockState(state)
	return id, cmp.Or(err, s.mediateBufferedWrites(c.Client, c.File))
}

func (c LockRange) findOrCreateState(s *State) (lockState, error) {
	if _, isOpen := s.opens.Get(c.File, c.StateID.Number); !isOpen {
		return s.getLockState(c.Client, c.File, c.StateID)
	}
	if _, err := s.getOpen(c.Client, c.File, c.StateID); err != nil {
		return lockState{}, err
	}
	for _, state := range s.locks.Scan(c.File) {
		if state.Client == c.Client && state.Owner == c.Owner {
			return state, nil
		}
	}
	if err := checkOwnerLength(c.Owner); err != nil {
		return lockState{}, err
	}
	id, err := s.issueStateID(c.Client, c.File, KindLock)
	return lockState{StateID: id, File: c.File, Client: c.Client, Owner: c.Owner, Open: c.StateID.Number}, err
}

// GetLockOwner returns the lock-owner that command names, directly or by its stateid.
func (s *State) GetLockOwner(command LockRange) string {
	if state, found := s.locks.Get(command.File, command.StateID.Number); found {
		return state.Owner
	}
	return command.Owner
}

// UnlockRange is LOCKU (RFC 8881 §18.12). It returns the lock stateid.
type UnlockRange struct {
	Client  base.ClientID
	File    base.FileID
	StateID StateID
	Range   base.FileRange
}

func (c UnlockRange) apply(s *State) (StateID, error) {
	state, err := s.getLockState(c.Client, c.File, c.StateID)
	if err != nil {
		return StateID{}, err
	}
	state.Shared, state.Exclusive = state.Shared.Subtract(c.Range), state.Exclusive.Subtract(c.Range)
	return s.advanceLockState(state)
}

func (s *State) getLockState(client base.ClientID, file base.FileID, id StateID) (lockState, error) {
	state, found := s.locks.Get(file, id.Number)
	if !found || state.Client != client {
		return lockState{}, ErrBadStateID
	}
	return state, state.StateID.checkSequence(id)
}

// advanceLockState stores state under its next stateid.
func (s *State) advanceLockState(state lockState) (StateID, error) {
	previous, _ := s.locks.Get(state.File, state.StateID.Number)
	if addition := state.countRanges() - previous.countRanges(); addition > 0 {
		if err := s.checkHostLimit(s.getClientHost(state.Client), ResourceRanges, int64(addition)); err != nil {
			return StateID{}, err
		}
	}
	state.StateID = state.StateID.next()
	s.locks.Set(state.File, state.StateID.Number, state)
	return state.StateID, checkRangeCount(state.Shared, state.Exclusive)
}

func (s *State) deleteLockState(state lockState) {
	s.locks.Delete(state.File, state.StateID.Number)
	s.deleteStateID(state.Client, state.StateID)
}
