package nfsd

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
)

// lockRange is LOCK (RFC 8881 §18.10). A blocking lock is denied like any other, and its client is told when to repeat it.
func (c *compound) lockRange(arguments *nfsv4.Lock4args) error {
	lock, err := c.parseLock(arguments.Locktype, arguments.Offset, arguments.Length)
	if err := cmp.Or(err, c.checkReclaim(arguments.Reclaim)); err != nil {
		return err
	}
	command := metadata.LockRange{Client: lock.Client, File: c.current.file, Range: lock.Range, Exclusive: lock.Exclusive}
	expectedKind := metadata.KindLock
	switch locker := arguments.Locker.(type) {
	case *nfsv4.Locker4_TRUE:
		expectedKind = metadata.KindOpen
		command.StateID, command.Owner = c.getStateID(locker.OpenOwner.OpenStateid), string(locker.OpenOwner.LockOwner.Owner)
	case *nfsv4.Locker4_FALSE:
		command.StateID = c.getStateID(locker.LockOwner.LockStateid)
	}
	err = c.overrideLapsedHolders(func() error {
		id, err := proposeChecked(c, &command, func(state *metadata.State) error {
			if info, _ := state.ResolveStateID(command.Client, command.StateID); info.Kind != expectedKind {
				return metadata.ErrBadStateID // RFC 8881 §8.2.4.
			}
			return nil
		})
		if _, isConflict := errors.AsType[*metadata.ConflictError](err); isConflict {
			id, err = c.coordinator.LockAfterRecall(c.session.lifetime, c.getRequestID(), command)
		}
		if err == nil {
			c.returnStateID(id)
		}
		return err
	})
	if _, isDenied := findDenyingClient(err); isDenied && arguments.Locktype >= nfsv4.READW_LT {
		c.coordinator.View(func(state *metadata.State) { lock.Owner = state.GetLockOwner(command) })
		waiter := lockWaiter{lock, c.peer.Host}
		c.lockWaiters.addWaiter(command.File, waiter)
		c.notifyLockWaiter(command.File, waiter) // The conflict may have ended since the denial.
	} else if err == nil && !lock.Exclusive {
		c.notifyLockWaiters(command.File) // It may have replaced an exclusive lock.
	}
	return err
}

// testLock is LOCKT (RFC 8881 §18.11).
func (c *compound) testLock(arguments *nfsv4.Lockt4args) error {
	lock, err := c.parseLock(arguments.Locktype, arguments.Offset, arguments.Length)
	if err != nil {
		return err
	}
	lock.Owner = string(arguments.Owner.Owner)
	return c.overrideLapsedHolders(func() error {
		return c.view(func(state *metadata.State) error { return state.TestLock(c.current.file, lock) })
	})
}

// unlockRange is LOCKU (RFC 8881 §18.12).
func (c *compound) unlockRange(arguments *nfsv4.Locku4args) error {
	lock, err := c.parseLock(arguments.Locktype, arguments.Offset, arguments.Length)
	if err != nil {
		return err
	}
	id, err := propose(c, metadata.UnlockRange{
		Client: lock.Client, File: c.current.file, StateID: c.getStateID(arguments.LockStateid), Range: lock.Range,
	})
	c.notifyLockWaiters(c.current.file)
	c.returnStateID(id)
	return err
}

// findDenyingClient returns the client whose lock caused err.
func findDenyingClient(err error) (client base.ClientID, isDenied bool) {
	if denied, isDenied := errors.AsType[*metadata.LockDeniedError](err); isDenied {
		return denied.Lock.Client, true
	}
	return 0, false
}

// overrideLapsedHolders repeats attempt while the lock that denies it belongs to a
// client whose lease has ended (RFC 8881 §8.4.3).
func (c *compound) overrideLapsedHolders(attempt func() error) error {
	for {
		err := attempt()
		if holder, isDenied := findDenyingClient(err); !isDenied || !c.coordinator.ExpireLapsedLocks(holder, c.current.file) {
			return err
		}
	}
}

// parseLock validates the arguments that the lock operations share.
func (c *compound) parseLock(lockType nfsv4.NfsLockType4, offset, length uint64) (lock metadata.Lock, err error) {
	if lockType < nfsv4.READ_LT || lockType > nfsv4.WRITEW_LT {
		return lock, fmt.Errorf("%w: lock type %d", metadata.ErrInvalid, lockType)
	}
	lock = metadata.Lock{Client: c.client.ID, Exclusive: lockType == nfsv4.WRITE_LT || lockType == nfsv4.WRITEW_LT}
	if lock.Range, err = parseRange(offset, length); err != nil {
		return lock, err
	}
	return lock, c.checkRegularFile()
}

func (c *compound) checkRegularFile() error {
	return c.viewCurrentFile(func(_ *metadata.State, file metadata.File) error { return file.CheckRegular() })
}

// parseRange rejects an empty range, and one that overflows unless its length is all ones.
func parseRange(offset, length uint64) (base.FileRange, error) {
	parsed := base.NewRange(base.FileOffset(offset), length)
	if parsed.IsEmpty() || length != math.MaxUint64 && parsed.Length() != length {
		return parsed, fmt.Errorf("%w: offset %d, length %d", metadata.ErrInvalid, offset, length)
	}
	return parsed, nil
}

// encodeDeniedLock appends LOCK4denied.
func (c *compound) encodeDeniedLock(lock metadata.Lock) {
	lockType := nfsv4.READ_LT
	if lock.Exclusive {
		lockType = nfsv4.WRITE_LT
	}
	c.encodeRange(lock.Range)
	c.results.PutUint32(uint32(lockType))
	c.results.PutUint64(uint64(lock.Client))
	c.results.PutString(lock.Owner)
}

func (c *compound) encodeRange(fileRange base.FileRange) {
	c.results.PutUint64(uint64(fileRange.Start))
	c.results.PutUint64(nfs.EncodeLength(fileRange))
}
