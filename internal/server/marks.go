package server

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/restore"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// A server whose log is in conflict reads the marks every conflictSurveyInterval, for up to conflictSurveyTimeout.
	conflictSurveyInterval = 250 * time.Millisecond
	conflictSurveyTimeout  = 5 * time.Second
)

// resolveConflicts gives Raft the units' marks for as long as it needs them to choose between logs.
func (s *server) resolveConflicts(ctx context.Context) error {
	isStateSaved := false
	for wait.Sleep(ctx, conflictSurveyInterval) {
		status := s.raft.Status()
		if status.Conflict == nil {
			isStateSaved = false
			continue
		}
		surveyContext, cancel := context.WithTimeout(ctx, conflictSurveyTimeout)
		survey := s.newUnitsConfig().ReadMarks(surveyContext, s.store.Clone())
		cancel()
		if len(survey.EmptyUnits) > 0 && !isStateSaved {
			err := s.saveConflictingState(ctx, status.AppliedIndex)
			if isStateSaved = err == nil; !isStateSaved {
				s.node.Logger.Warn("cannot save the state of a log that is in conflict", "error", err)
				continue
			}
		}
		s.raft.ReportMarks(survey)
	}
	return nil
}

// saveConflictingState precedes a decision without the mark of a unit whose disk
// may only be unmounted. The log that is then replaced can be the only one with that mark.
func (s *server) saveConflictingState(ctx context.Context, appliedIndex uint64) error {
	state, err := s.captureOwnState(ctx)
	if state == nil { // Without a unit that answers, it still has the applied entries.
		return err
	}
	path := filepath.Join(s.node.DataDirectory, fmt.Sprintf("conflict-%d.backup", appliedIndex))
	s.node.Logger.Warn("saving the state as a backup, since the log may be replaced while a unit lacks its disk", "path", path)
	return writeStateFile(path, "", state)
}

// captureOwnState returns a copy of this server's state. Without a leader, that includes the end of its log.
func (s *server) captureOwnState(ctx context.Context) (*metadata.State, error) {
	var state *metadata.State
	tail, err := s.raft.ReadTail(ctx, func() { state = s.store.Clone() })
	if err != nil {
		return nil, err
	}
	if s.raft.Status().Leader.Name == "" {
		err = restore.ApplyLogTail(ctx, s.newUnitsConfig(), state, tail)
	}
	return state, err
}
