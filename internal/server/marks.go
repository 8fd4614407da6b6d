package server

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// initialSurveyTimeout bounds how long a silent unit delays the start of a term. Its mark is checked when it answers.
	initialSurveyTimeout = 300 * time.Millisecond
	// A server whose log is in conflict reads the marks every conflictSurveyInterval, for up to conflictSurveyTimeout.
	conflictSurveyInterval = 250 * time.Millisecond
	conflictSurveyTimeout  = 5 * time.Second
)

// checkMarks precedes all other work of a term (safety rule 15). A leader that lacks one unit's mark
// must not give its own to the other units, since no server's log would then have them all.
func (s *server) checkMarks(leader *replication.Leader) error {
	ctx, cancel := context.WithTimeout(leader.Context(), initialSurveyTimeout)
	defer cancel()
	marks := s.newUnitsConfig().ReadMarks(ctx, s.store.Clone()).Marks
	for _, unit := range slices.Sorted(maps.Keys(marks)) {
		err := leader.CheckMark(leader.Context(), unit, marks[unit])
		if err != nil {
			return err
		}
	}
	return nil
}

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
