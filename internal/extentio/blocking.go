package extentio

import (
	"context"
	"fmt"
	"io"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
)

// Sessions returns the session to use for a unit. Its methods block until
// every command that they sent has completed; ctx only bounds the wait for a
// session. After an error that wraps initiator.ErrSessionLost, the outcome is unknown.
type Sessions func(ctx context.Context, unit base.UnitID) (*initiator.Session, error)

// Execute runs commands with one socket write per unit, and returns the first error.
func (s Sessions) Execute(ctx context.Context, commands []*Command) (err error) {
	sessionsByUnit := map[base.UnitID]*initiator.Session{}
	for _, command := range commands {
		if sessionsByUnit[command.Unit] == nil {
			if sessionsByUnit[command.Unit], err = s(ctx, command.Unit); err != nil {
				return err
			}
		}
	}
	results := make(chan error, len(commands))
	completer := initiator.CompleterFunc(func(command *initiator.Command, err error) {
		results <- CheckResult(command, err)
	})
	for _, command := range commands {
		command.Completer = completer
		sessionsByUnit[command.Unit].Enqueue(&command.Command)
	}
	for _, session := range sessionsByUnit {
		session.Send()
	}
	for range commands {
		if result := <-results; err == nil {
			err = result
		}
	}
	return err
}

// CheckResult returns err, the result of command, or an error for a read that left part of its buffer unfilled.
func CheckResult(command *initiator.Command, err error) error {
	if err == nil && command.InputLength != len(command.Input) {
		return fmt.Errorf("READ returned %d of %d bytes: %w", command.InputLength, len(command.Input), io.ErrUnexpectedEOF)
	}
	return err
}

// Read fills data from offset, at any alignment. extents must map every sector that it touches.
func (s Sessions) Read(ctx context.Context, extents Map, offset base.FileOffset, data []byte) error {
	sectors, err := getMappedSectors(extents, offset, data)
	if err != nil {
		return err
	}
	var list CommandList
	if sectors.Length() == uint64(len(data)) {
		return s.Execute(ctx, list.AddRead(extents, offset, data))
	}
	buffer := make([]byte, sectors.Length())
	if err := s.Execute(ctx, list.AddRead(extents, sectors.Start, buffer)); err != nil {
		return err
	}
	copy(data, buffer[offset-sectors.Start:])
	return nil
}

// PrepareWrite adds to list the commands that write data at offset, at any
// alignment. It reads the sectors that data covers only in part, so the caller
// must exclude other writes to them, those already in list included, until it
// has executed list. extents must map every sector that data touches.
func (s Sessions) PrepareWrite(ctx context.Context, list *CommandList, extents Map, offset base.FileOffset, data []byte) error {
	sectors, err := getMappedSectors(extents, offset, data)
	if err != nil {
		return err
	}
	for extent := range extents.Clip(sectors) {
		if !IsWritable(extent) {
			return fmt.Errorf("extent %v is not writable", extent)
		}
	}
	if sectors.Length() != uint64(len(data)) {
		buffer := make([]byte, sectors.Length())
		var edges CommandList
		edges.AddRead(extents, sectors.Start, buffer[:base.SectorSize])
		if len(buffer) > base.SectorSize {
			edges.AddRead(extents, sectors.End-base.SectorSize, buffer[len(buffer)-base.SectorSize:])
		}
		if err := s.Execute(ctx, edges.Commands()); err != nil {
			return err
		}
		copy(buffer[offset-sectors.Start:], data)
		data = buffer
	}
	list.AddWrite(extents, sectors.Start, data)
	return nil
}

// getMappedSectors returns the sectors that data at offset touches, or an error if extents has a gap there.
func getMappedSectors(extents Map, offset base.FileOffset, data []byte) (base.FileRange, error) {
	if len(data) == 0 {
		return base.FileRange{}, nil
	}
	sectors := AlignOutward(base.NewRange(offset, uint64(len(data))), base.SectorSize)
	if gap, ok := extents.FindGap(sectors); ok {
		return sectors, fmt.Errorf("no extent maps bytes %d to %d", gap.Start, gap.End)
	}
	return sectors, nil
}
