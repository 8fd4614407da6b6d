package server

import (
	"context"
	"time"

	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// A server whose log is in conflict reads the marks every conflictSurveyInterval, for up to conflictSurveyTimeout.
	conflictSurveyInterval = 250 * time.Millisecond
	conflictSurveyTimeout  = 5 * time.Second
)

// resolveConflicts gives Raft the units' marks for as long as it needs them to choose between logs.
func (s *server) resolveConflicts(ctx context.Context) error {
	for wait.Sleep(ctx, conflictSurveyInterval) {
		if s.raft.Status().Conflict != nil {
			surveyContext, cancel := context.WithTimeout(ctx, conflictSurveyTimeout)
			s.raft.ReportMarks(s.newUnitsConfig().ReadMarks(surveyContext, s.store.Clone()))
			cancel()
		}
	}
	return nil
}
