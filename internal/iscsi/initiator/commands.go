package initiator

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

// maxUnitAttentionCount bounds the pending unit attentions that one command clears.
const maxUnitAttentionCount = 16

// reserveInHeaderSize covers PRGENERATION and ADDITIONAL LENGTH (SPC-4 §6.15.2).
const reserveInHeaderSize = 8

// ExecuteRetrying is Execute, repeated after a unit attention, which reports an
// unrelated event instead of running the command (SAM-5 §5.14).
func (s *Session) ExecuteRetrying(ctx context.Context, command *Command) (err error) {
	for range maxUnitAttentionCount {
		if err = s.Execute(ctx, command); scsi.GetSense(err).Key != scsi.UnitAttention {
			break
		}
	}
	return err
}

// Query runs a command that returns between minLength and maxLength bytes.
func (s *Session) Query(ctx context.Context, cdb scsi.CDB, minLength, maxLength int) ([]byte, error) {
	command := &Command{CDB: cdb, Input: make([]byte, maxLength)}
	if err := s.ExecuteRetrying(ctx, command); err != nil {
		return nil, err
	}
	if command.InputLength < minLength {
		return nil, fmt.Errorf("SCSI command %02Xh returned %d bytes, expected at least %d", byte(cdb.Opcode()), command.InputLength, minLength)
	}
	return command.Input[:command.InputLength], nil
}

// ReserveOut runs one PERSISTENT RESERVE OUT service action.
func (s *Session) ReserveOut(ctx context.Context, action scsi.ReserveOutAction, reservationType scsi.ReservationType, key, actionKey base.Key) error {
	cdb, parameters := scsi.NewReserveOut(action, reservationType, key, actionKey)
	return s.ExecuteRetrying(ctx, &Command{CDB: cdb, Output: parameters})
}

// Register registers key for this session's nexus. It is idempotent.
func (s *Session) Register(ctx context.Context, key base.Key) error {
	return s.ReserveOut(ctx, scsi.RegisterAndIgnoreExistingKey, 0, 0, key)
}

// Reserve takes the reservation that excludes every unregistered nexus.
func (s *Session) Reserve(ctx context.Context, key base.Key) error {
	return s.ReserveOut(ctx, scsi.Reserve, scsi.ExclusiveAccessRegistrantsOnly, key, 0)
}

// PreemptAndAbort unregisters victim and aborts its commands. RESERVATION
// CONFLICT means that either key is not registered; ReadKeys tells which.
func (s *Session) PreemptAndAbort(ctx context.Context, key, victim base.Key) error {
	return s.ReserveOut(ctx, scsi.PreemptAndAbort, scsi.ExclusiveAccessRegistrantsOnly, key, victim)
}

// ReadKeys returns every registered key.
func (s *Session) ReadKeys(ctx context.Context) ([]base.Key, error) {
	list, err := s.readReservationList(ctx, scsi.ReadKeys, 8)
	var keys []base.Key
	for _, entry := range list {
		keys = append(keys, base.Key(binary.BigEndian.Uint64(entry)))
	}
	return keys, err
}

// ReadGeneration returns PRgeneration, which every registration raises, and a power-on resets to 0 (SPC-4 §6.15.2).
func (s *Session) ReadGeneration(ctx context.Context) (uint32, error) {
	data, err := s.Query(ctx, scsi.NewReserveIn(scsi.ReadKeys, math.MaxUint16), reserveInHeaderSize, math.MaxUint16)
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint32(data), nil
}

// ReadReservation returns the holder's key and the type, which is 0 without a reservation.
func (s *Session) ReadReservation(ctx context.Context) (base.Key, scsi.ReservationType, error) {
	list, err := s.readReservationList(ctx, scsi.ReadReservation, 16)
	if len(list) == 0 {
		return 0, 0, err
	}
	return base.Key(binary.BigEndian.Uint64(list[0])), scsi.ReservationType(list[0][13] & 0x0f), nil
}

// readReservationList returns the entries of a PERSISTENT RESERVE IN reply. A
// truncated list is an error, since a missing key would pass for a finished fence.
func (s *Session) readReservationList(ctx context.Context, action scsi.ReserveInAction, entrySize int) ([][]byte, error) {
	data, err := s.Query(ctx, scsi.NewReserveIn(action, math.MaxUint16), reserveInHeaderSize, math.MaxUint16)
	if err != nil {
		return nil, err
	}
	length, list := int(binary.BigEndian.Uint32(data[4:])), data[reserveInHeaderSize:]
	if length > len(list) || length%entrySize != 0 {
		return nil, fmt.Errorf("PERSISTENT RESERVE IN action %d returned %d bytes of a %d-byte list", action, len(list), length)
	}
	return slices.Collect(slices.Chunk(list[:length], entrySize)), nil
}

// ReadCapacity returns the size of the logical unit in bytes.
func (s *Session) ReadCapacity(ctx context.Context) (uint64, error) {
	const replySize = 32 // SBC-4 §5.21.2
	data, err := s.Query(ctx, scsi.NewReadCapacity(replySize), 12, replySize)
	if err != nil {
		return 0, err
	}
	if sectorSize := binary.BigEndian.Uint32(data[8:]); sectorSize != base.SectorSize {
		return 0, fmt.Errorf("logical unit has %d-byte sectors, expected %d", sectorSize, base.SectorSize)
	}
	return (binary.BigEndian.Uint64(data) + 1) * base.SectorSize, nil
}
