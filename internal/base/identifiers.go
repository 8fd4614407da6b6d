// Package base defines the identifiers and address types that every layer
// shares. They are distinct types so that the compiler rejects a mix-up.
package base

import (
	"encoding/binary"
	"fmt"
)

type (
	// UnitID identifies a logical unit, mirrored or not. It starts at 1 and is never reused.
	UnitID uint32
	// FileID identifies a file or directory. It is never reused.
	FileID uint64
	// ClientID identifies one incarnation of an NFS client (RFC 8881 §2.4).
	ClientID uint64
	// AttachmentID orders the attachments of an image: a larger value is newer.
	AttachmentID uint64
	// Term is a Raft leadership term.
	Term uint64
	// FlushCounter counts a unit's durable flushes. A unit that reports less
	// than a value it once returned has been rolled back.
	FlushCounter uint64
)

// FlushReceipt is a flush counter with the signature that proves that its unit issued it.
type FlushReceipt struct {
	Counter   FlushCounter
	Signature uint64
}

// Latest returns the receipt with the higher counter.
func (r FlushReceipt) Latest(other FlushReceipt) FlushReceipt {
	if other.Counter > r.Counter {
		return other
	}
	return r
}

// Key is a persistent reservation key. It names one incarnation of one host,
// or one leader term, and is never reused. Host keys ascend from 1; the zero
// Key means unregistered.
type Key uint64

const leaderKeyFlag Key = 1 << 63

// LeaderKey returns the key that the leader of term registers.
func LeaderKey(term Term) Key { return leaderKeyFlag | Key(term) }

// LeaderTerm returns the term that k names, and false for a host's key.
func (k Key) LeaderTerm() (Term, bool) { return Term(k &^ leaderKeyFlag), k&leaderKeyFlag != 0 }

func (k Key) String() string { return fmt.Sprintf("%#x", uint64(k)) }

// DeviceID is a pNFS device id. It names a unit as seen under one key, so a
// new key always gets new device ids (RFC 8881 §12.2.10).
type DeviceID [16]byte

// NewDeviceID returns the id under which the holder of key reaches unit.
func NewDeviceID(unit UnitID, key Key) (id DeviceID) {
	binary.BigEndian.PutUint32(id[4:], uint32(unit))
	binary.BigEndian.PutUint64(id[8:], uint64(key))
	return id
}

// Unit returns the unit that id names.
func (id DeviceID) Unit() UnitID { return UnitID(binary.BigEndian.Uint32(id[4:])) }

// Key returns the key that id was issued under.
func (id DeviceID) Key() Key { return Key(binary.BigEndian.Uint64(id[8:])) }
