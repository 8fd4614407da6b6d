package scsi

import (
	"encoding/binary"

	"github.com/fencefs/fencefs/internal/base"
)

// ReserveOutAction is a service action of PERSISTENT RESERVE OUT (SPC-4 §6.16).
type ReserveOutAction byte

// PERSISTENT RESERVE OUT service actions.
const (
	Register ReserveOutAction = iota
	Reserve
	Release
	Clear
	Preempt
	PreemptAndAbort
	RegisterAndIgnoreExistingKey
)

// ReserveInAction is a service action of PERSISTENT RESERVE IN (SPC-4 §6.15).
type ReserveInAction byte

// PERSISTENT RESERVE IN service actions.
const (
	ReadKeys ReserveInAction = iota
	ReadReservation
	ReportCapabilities
	ReadFullStatus
)

// ReservationType is a persistent reservation type code; 0 means no reservation.
type ReservationType byte

// Persistent reservation types.
const (
	WriteExclusive                 ReservationType = 1
	ExclusiveAccess                ReservationType = 3
	WriteExclusiveRegistrantsOnly  ReservationType = 5
	ExclusiveAccessRegistrantsOnly ReservationType = 6
	WriteExclusiveAllRegistrants   ReservationType = 7
	ExclusiveAccessAllRegistrants  ReservationType = 8
)

// IsValid reports whether t is one of the six persistent reservation types.
func (t ReservationType) IsValid() bool {
	return t == WriteExclusive || t == ExclusiveAccess || WriteExclusiveRegistrantsOnly <= t && t <= ExclusiveAccessAllRegistrants
}

// ReserveOutParametersSize is the length of the basic PERSISTENT RESERVE OUT parameter list.
const ReserveOutParametersSize = 24

// Bits of byte 20 of the PERSISTENT RESERVE OUT parameter list.
const (
	FlagAPTPL                 = 0x01
	FlagAllTargetPorts        = 0x04
	FlagSpecifyInitiatorPorts = 0x08
)

// NewReserveOut returns PERSISTENT RESERVE OUT and its parameter list. It
// always sets APTPL, because the last registration sets it for the whole unit.
func NewReserveOut(action ReserveOutAction, reservationType ReservationType, key, actionKey base.Key) (CDB, []byte) {
	cdb := CDB{byte(OpPersistentReserveOut), byte(action), byte(reservationType)}
	binary.BigEndian.PutUint32(cdb[5:], ReserveOutParametersSize)
	parameters := make([]byte, ReserveOutParametersSize)
	binary.BigEndian.PutUint64(parameters, uint64(key))
	binary.BigEndian.PutUint64(parameters[8:], uint64(actionKey))
	parameters[20] = FlagAPTPL
	return cdb, parameters
}

// NewReserveIn returns PERSISTENT RESERVE IN.
func NewReserveIn(action ReserveInAction, allocationLength uint16) CDB {
	cdb := CDB{byte(OpPersistentReserveIn), byte(action)}
	binary.BigEndian.PutUint16(cdb[7:], allocationLength)
	return cdb
}
