package metastore

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

const (
	// retainedCommandBytes lets a new leader continue its predecessor's archives without a snapshot.
	retainedCommandBytes = 16 << 20
	commandOverheadBytes = 64
)

var (
	// ErrCommandDropped means that a position precedes the commands that a Store retains.
	ErrCommandDropped = errors.New("the command is no longer retained")
	// ErrCommandUnknown means that a position is not one of the state.
	ErrCommandUnknown = errors.New("the metadata lacks the command")
)

// AppliedCommand is a command that has advanced the archive's position. Holding one retains all that follow it.
type AppliedCommand struct {
	Entry []byte
	// Position follows Entry.
	Position base.ArchivePosition
	next     atomic.Pointer[AppliedCommand]
}

// GetNext returns nil while c is the last.
func (c *AppliedCommand) GetNext() *AppliedCommand { return c.next.Load() }

// commandList is the latest commands of a Store, whose lock guards it.
type commandList struct {
	first, last *AppliedCommand
	byteCount   int // Of those after first.
}

func (l *commandList) reset(position base.ArchivePosition) {
	start := &AppliedCommand{Position: position}
	*l = commandList{first: start, last: start}
}

// add follows each entry, with the position that the state then has.
func (l *commandList) add(entry []byte, position base.ArchivePosition) {
	if position == l.last.Position {
		return
	}
	command := &AppliedCommand{Entry: entry, Position: position}
	l.last.next.Store(command)
	l.last, l.byteCount = command, l.byteCount+len(entry)+commandOverheadBytes
	for l.byteCount > retainedCommandBytes {
		l.first = l.first.GetNext()
		l.byteCount -= len(l.first.Entry) + commandOverheadBytes
	}
}

// GetArchive returns the archive's part of the state.
func (s *Store) GetArchive() (archive metadata.Archive) {
	s.View(func(state *metadata.State) { archive = state.GetArchive() })
	return archive
}

// CloneWithLastCommand is Clone that also returns the command at the clone's position.
func (s *Store) CloneWithLastCommand() (*metadata.State, *AppliedCommand) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.Clone(), s.commands.last
}

// FindCommand returns the command at position, or fails with ErrCommandDropped or ErrCommandUnknown.
func (s *Store) FindCommand(position base.ArchivePosition) (*AppliedCommand, error) {
	s.mutex.RLock()
	command := s.commands.first
	s.mutex.RUnlock()
	if position.Index < command.Position.Index {
		return nil, ErrCommandDropped
	}
	for command != nil && command.Position.Index < position.Index {
		command = command.GetNext()
	}
	if command == nil || command.Position != position {
		return nil, fmt.Errorf("%w: %v", ErrCommandUnknown, position)
	}
	return command, nil
}
