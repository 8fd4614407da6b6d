// Package metastore connects the metadata state machine to Raft. A Store is one
// server's copy of the state; a Leader changes it during one term.
package metastore

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// Store is a metadata.State that is safe for concurrent use. It implements replication.StateMachine.
type Store struct {
	// ObservePanic receives the error of each command that has panicked. Set it before the first Apply.
	ObservePanic func(error)

	mutex    sync.RWMutex
	state    *metadata.State
	history  atomic.Pointer[base.History] // That of state.
	commands commandList
}

// NewStore returns a store that takes ownership of state.
func NewStore(state *metadata.State) *Store {
	s := &Store{state: state, ObservePanic: func(error) {}}
	s.commands.reset(state)
	s.publishHistoryLocked()
	return s
}

// GetHistory returns the history of the state. Unlike other methods, it may be called inside View.
func (s *Store) GetHistory() base.History { return *s.history.Load() }

// BeginHistory implements replication.HistoryRecorder.
func (s *Store) BeginHistory(history base.History) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.SetHistory(history)
	s.publishHistoryLocked()
}

func (s *Store) publishHistoryLocked() {
	if published := s.history.Load(); published == nil || published.ID != s.state.GetHistory().ID {
		s.history.Store(new(s.state.GetHistory()))
	}
}

// View runs query on this server's copy, which may lag behind the cluster's. No
// command is applied meanwhile, so query must be short and must not call View.
func (s *Store) View(query func(*metadata.State)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	query(s.state)
}

// Clone returns a private copy of the state in constant time, for long queries.
func (s *Store) Clone() *metadata.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.Clone()
}

// outcome is what Apply returns to the proposer of a command.
type outcome struct {
	result any
	err    error
}

// Apply executes committed commands under one acquisition of the lock. Each
// release admits the blocked readers, and the next acquisition has to wait until
// all of them have been scheduled.
func (s *Store) Apply(commands ...[]byte) []any {
	outcomes := make([]any, len(commands))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, command := range commands {
		outcomes[index] = s.applyCommand(s.state.Apply, command)
		s.commands.add(command, s.state)
	}
	s.publishHistoryLocked()
	return outcomes
}

// applyCommand stops the process if apply may have another effect on this server than on the others.
// A command that panics has changed nothing, and is executed again: if that is a bug, it panics on every
// server and every time. Otherwise this process is faulty, and its successor rebuilds the state from the disk.
func (s *Store) applyCommand(apply func([]byte) (any, error), command []byte) outcome {
	result, err := apply(command)
	switch {
	case errors.Is(err, metadata.ErrUnknownFormat):
		panic(fmt.Sprintf("this server would diverge from the others; upgrade it: %v", err))
	case errors.Is(err, metadata.ErrInternal):
		_, repeatedError := apply(command)
		if !errors.Is(repeatedError, metadata.ErrInternal) {
			panic(fmt.Sprintf("a command panicked only once, so this process is faulty; check the machine's memory: %v", err))
		}
		s.ObservePanic(err)
	}
	return outcome{result, err}
}

// Snapshot captures the state.
func (s *Store) Snapshot() io.WriterTo { return snapshot{s.Clone()} }

type snapshot struct{ state *metadata.State }

func (s snapshot) WriteTo(output io.Writer) (int64, error) {
	counter := countingWriter{output: output}
	err := s.state.WriteSnapshot(&counter)
	return counter.byteCount, err
}

type countingWriter struct {
	output    io.Writer
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	byteCount, err := w.output.Write(data)
	w.byteCount += int64(byteCount)
	return byteCount, err
}

// Restore replaces the state with a snapshot.
func (s *Store) Restore(snapshot io.Reader) error {
	state, err := metadata.ReadSnapshot(snapshot)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state = state
	s.commands.reset(state)
	s.publishHistoryLocked()
	return nil
}
