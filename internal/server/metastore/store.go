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

	// writeMutex serializes changes and clones of the current version. Queries do not take it.
	writeMutex sync.Mutex
	current    atomic.Pointer[stateVersion]
	history    atomic.Pointer[base.History] // That of current.
	commands   commandList
}

// stateVersion is changed in place only while it is current and has no reader.
type stateVersion struct {
	mutex sync.RWMutex
	state *metadata.State
}

// NewStore returns a store that takes ownership of state.
func NewStore(state *metadata.State) *Store {
	s := &Store{ObservePanic: func(error) {}}
	s.current.Store(&stateVersion{state: state})
	s.commands.reset(state.GetArchive())
	s.publishHistory(state)
	return s
}

// changeState never waits for a query. It runs on Raft's goroutine, and in a busy process the readers that one
// change admits are scheduled so late that the followers would miss their heartbeats. They keep their version instead,
// and so do the queries that start during the change.
func (s *Store) changeState(change func(*stateVersion)) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	version := s.current.Load()
	if !version.mutex.TryLock() {
		version = &stateVersion{state: version.state.Clone()}
		version.mutex.Lock()
	}
	defer version.mutex.Unlock()
	change(version)
	s.current.Store(version)
	s.commands.publishStaged() // A query sees a command exactly if the list has it.
	s.publishHistory(version.state)
}

// GetHistory returns the history of the state. Unlike other methods, it may be called inside View.
func (s *Store) GetHistory() base.History { return *s.history.Load() }

// BeginHistory implements replication.HistoryRecorder.
func (s *Store) BeginHistory(history base.History) {
	s.changeState(func(version *stateVersion) { version.state.SetHistory(history) })
}

func (s *Store) publishHistory(state *metadata.State) {
	if published := s.history.Load(); published == nil || published.ID != state.GetHistory().ID {
		s.history.Store(new(state.GetHistory()))
	}
}

// View runs query on this server's copy, which may lag behind the cluster's. query sees every
// command that was applied before the call, and none that is applied while it runs.
func (s *Store) View(query func(*metadata.State)) {
	version := s.current.Load()
	version.mutex.RLock()
	defer version.mutex.RUnlock()
	query(version.state)
}

// Clone returns a private copy of the state in constant time, for long queries.
func (s *Store) Clone() *metadata.State {
	state, _ := s.CloneWithLastCommand()
	return state
}

// outcome is what Apply returns to the proposer of a command.
type outcome struct {
	result      any
	err         error
	unitChanges metadata.UnitChanges
}

// Apply executes committed commands as one change, so that they copy the state at most once.
func (s *Store) Apply(commands ...[]byte) []any {
	outcomes := make([]any, len(commands))
	s.changeState(func(version *stateVersion) {
		for index, command := range commands {
			applied := s.applyCommand(version.state.Apply, command)
			applied.unitChanges = version.state.GetUnitChanges()
			outcomes[index] = applied
			s.commands.stageEntry(command, version.state)
		}
	})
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
	return outcome{result: result, err: err}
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
	s.changeState(func(version *stateVersion) {
		version.state = state
		s.commands.reset(state.GetArchive())
	})
	return nil
}
