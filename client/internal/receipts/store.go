// Package receipts keeps a client's latest flush receipt of each unit, which proves a later rollback
// (safety rule 13). They are in a mapped file, so the next process of the same boot inherits them.
package receipts

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/bootid"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

// content is the file, in the machine's byte order.
type content struct {
	// bootID is that of its writer. A file from another boot can be as old as a unit's disk.
	bootID bootid.ID
	// key is the latest that the writer has used, or 0.
	key   atomic.Uint64
	slots [companion.MAX_UNIT_COUNT]slot
}

// slot alternates between two receipts, so that a kill during an update leaves the earlier one intact.
type slot struct {
	unit base.UnitID // 0 if the slot is free.
	// state is the index of the active receipt, plus isInheritedFlag.
	state    atomic.Uint32
	receipts [2]base.FlushReceipt
}

// isInheritedFlag marks a receipt from before a restore. It is evidence until the unit has served this history, whose counters may be lower.
const isInheritedFlag = 2

// Unit holds the latest receipt of one unit. It is safe for concurrent use.
type Unit struct {
	mutex sync.Mutex
	slot  *slot
}

// GetReceipt returns the latest receipt of this history.
func (u *Unit) GetReceipt() base.FlushReceipt {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.getReceiptLocked()
}

func (u *Unit) getReceiptLocked() base.FlushReceipt {
	if state := u.slot.state.Load(); state&isInheritedFlag == 0 {
		return u.slot.receipts[state%2]
	}
	return base.FlushReceipt{}
}

// getEvidence is GetReceipt that also returns an inherited receipt.
func (u *Unit) getEvidence() base.FlushReceipt {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.slot.receipts[u.slot.state.Load()%2]
}

// RaiseReceipt stores receipt, unless u has a later one of this history.
func (u *Unit) RaiseReceipt(receipt base.FlushReceipt) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	index := 1 - u.slot.state.Load()%2
	u.slot.receipts[index] = u.getReceiptLocked().Latest(receipt)
	u.slot.state.Store(index)
}

// detachSlot returns the slot of u, which later calls on u do not affect.
func (u *Unit) detachSlot() (detached *slot) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	detached, u.slot = u.slot, new(slot)
	return detached
}

// Store holds the receipts of all units. The zero value is empty and has no file. It is safe for concurrent use.
type Store struct {
	mutex   sync.Mutex
	mapping []byte
	content *content // In mapping, if that is not nil.
	key     base.Key
	units   map[base.UnitID]*Unit
}

// MapFile precedes every other call. It loads the file at path if a process of bootID has written it, and stores the later receipts there.
func (s *Store) MapFile(path string, bootID bootid.ID) (err error) {
	const size = int(unsafe.Sizeof(content{}))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err = unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); err != nil {
		return fmt.Errorf("allocate %s: %w", path, err)
	}
	if s.mapping, err = unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return fmt.Errorf("map %s: %w", path, err)
	}
	s.content, s.units = (*content)(unsafe.Pointer(&s.mapping[0])), map[base.UnitID]*Unit{}
	if s.content.bootID != bootID {
		s.Clear()
		s.content.bootID = bootID
	}
	s.key = base.Key(s.content.key.Load())
	for index := range s.content.slots {
		if stored := &s.content.slots[index]; stored.unit != 0 {
			s.units[stored.unit] = &Unit{slot: stored}
		}
	}
	return nil
}

// GetUnit returns the receipt holder of unit id.
func (s *Store) GetUnit(id base.UnitID) *Unit {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.units == nil {
		s.units = map[base.UnitID]*Unit{}
	}
	if s.units[id] == nil {
		s.units[id] = &Unit{slot: s.allocateSlot(id)}
	}
	return s.units[id]
}

func (s *Store) allocateSlot(id base.UnitID) *slot {
	switch index := len(s.units); {
	case s.content == nil:
	case index < len(s.content.slots):
		s.content.slots[index].unit = id
		return &s.content.slots[index]
	default:
		s.content.bootID = bootid.ID{} // The file is incomplete, so the next process must not present it.
	}
	return new(slot)
}

// ListWitnesses returns the latest receipt of each unit.
func (s *Store) ListWitnesses() (witnesses []companion.FlushWitness) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, unit := range s.units {
		receipt := unit.getEvidence()
		witnesses = append(witnesses, companion.FlushWitness{Unit: uint32(id), FlushCounter: uint64(receipt.Counter), FlushSignature: receipt.Signature})
	}
	return witnesses
}

// GetKey returns the argument of the latest SetKey, also that of an earlier process, or 0.
func (s *Store) GetKey() base.Key {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.key
}

// SetKey precedes the first use of key. The store then has every receipt that is issued under it.
func (s *Store) SetKey(key base.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.key = key; s.content != nil {
		s.content.key.Store(uint64(key))
	}
}

// EndHistory follows a restore. Only ListWitnesses still returns the receipts, and the earlier results of GetUnit no longer affect s.
func (s *Store) EndHistory() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, unit := range s.units {
		inherited := unit.detachSlot()
		inherited.state.Or(isInheritedFlag)
		s.units[id] = &Unit{slot: inherited}
	}
}

// Clear forgets the key and the receipts. The earlier results of GetUnit no longer affect s.
func (s *Store) Clear() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.detachUnits()
	if s.key = 0; s.content != nil {
		s.content.key.Store(0)
		clear(s.content.slots[:])
	}
}

func (s *Store) detachUnits() {
	for _, unit := range s.units {
		unit.detachSlot()
	}
	clear(s.units)
}

// Close leaves the file to the next process, and s empty.
func (s *Store) Close() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.detachUnits(); s.mapping != nil {
		err = unix.Munmap(s.mapping)
	}
	s.mapping, s.content, s.key = nil, nil, 0
	return err
}
