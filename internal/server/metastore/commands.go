package metastore

import (
	"errors"
	"fmt"
	"sync"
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
	// files are those whose replies wait for it.
	files []base.FileID
	next  atomic.Pointer[AppliedCommand]
}

// GetNext returns nil while c is the last.
func (c *AppliedCommand) GetNext() *AppliedCommand { return c.next.Load() }

// commandList is the latest commands of a Store. A change needs both Store.writeMutex and mutex.
type commandList struct {
	mutex       sync.Mutex
	first, last *AppliedCommand
	byteCount   int // Of those after first.
	// requiredIndexes has the last command after first that each file waits for, and earlierRequiredIndex bounds the earlier ones.
	requiredIndexes      map[base.FileID]uint64
	earlierRequiredIndex uint64

	staged []stagedEntry // It needs only Store.writeMutex.
}

// stagedEntry has been applied to a state that no query sees yet.
type stagedEntry struct {
	entry   []byte
	archive metadata.Archive
	files   []base.FileID
}

func (l *commandList) reset(archive metadata.Archive) {
	start := &AppliedCommand{Position: archive.Position}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.first, l.last, l.byteCount = start, start, 0
	l.requiredIndexes, l.earlierRequiredIndex = map[base.FileID]uint64{}, archive.RequiredIndex
}

// stageEntry follows each entry that state has applied.
func (l *commandList) stageEntry(entry []byte, state *metadata.State) {
	l.staged = append(l.staged, stagedEntry{entry, state.GetArchive(), state.ListRequiredFiles()})
}

func (l *commandList) publishStaged() {
	for _, staged := range l.staged {
		l.add(staged)
	}
	l.staged = nil
}

func (l *commandList) add(staged stagedEntry) {
	entry, position := staged.entry, staged.archive.Position
	switch {
	case position == l.last.Position:
		return
	case position.Index != l.last.Position.Index+1: // The archive has started.
		l.reset(staged.archive)
		return
	}
	command := &AppliedCommand{Entry: entry, Position: position, files: staged.files}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range command.files {
		l.requiredIndexes[id] = position.Index
	}
	l.last.next.Store(command)
	l.last, l.byteCount = command, l.byteCount+len(entry)+commandOverheadBytes
	for l.byteCount > retainedCommandBytes {
		l.first = l.first.GetNext()
		l.byteCount -= len(l.first.Entry) + commandOverheadBytes
		for _, id := range l.first.files {
			if l.earlierRequiredIndex = l.first.Position.Index; l.requiredIndexes[id] == l.earlierRequiredIndex {
				delete(l.requiredIndexes, id)
			}
		}
	}
}

// GetRequiredIndex returns an index up to which an archive has every extent, name and size of files.
func (s *Store) GetRequiredIndex(files []base.FileID) uint64 {
	s.commands.mutex.Lock()
	defer s.commands.mutex.Unlock()
	index := s.commands.earlierRequiredIndex
	for _, id := range files {
		index = max(index, s.commands.requiredIndexes[id])
	}
	return index
}

// GetArchive returns the archive's part of the state.
func (s *Store) GetArchive() (archive metadata.Archive) {
	s.View(func(state *metadata.State) { archive = state.GetArchive() })
	return archive
}

// CloneWithLastCommand is Clone that also returns the command at the clone's position.
func (s *Store) CloneWithLastCommand() (*metadata.State, *AppliedCommand) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.current.Load().state.Clone(), s.commands.last
}

// FindCommand returns the command at position, or fails with ErrCommandDropped or ErrCommandUnknown.
func (s *Store) FindCommand(position base.ArchivePosition) (*AppliedCommand, error) {
	s.commands.mutex.Lock()
	command := s.commands.first
	s.commands.mutex.Unlock()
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
