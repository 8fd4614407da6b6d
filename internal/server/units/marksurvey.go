package units

import (
	"context"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// markOutcome says whether a unit's latest mark is known. A greater value hides a lesser one.
type markOutcome uint8

const (
	markCurrent markOutcome = iota
	markOnMissingDisk
	markOnSilentReplica
)

// ReadMarks asks the units of state for their marks, until ctx ends. It changes nothing, and needs no leader.
func (c Config) ReadMarks(ctx context.Context, state *metadata.State) replication.MarkSurvey {
	return c.readMarks(ctx, state, initialSurveyTimeout)
}

// readMarks waits peerTimeout for the other replica of a primary that serves.
func (c Config) readMarks(ctx context.Context, state *metadata.State, peerTimeout time.Duration) replication.MarkSurvey {
	units := state.ListUnits()
	marks, outcomes := make([][]base.Mark, len(units)), make([]markOutcome, len(units))
	var group sync.WaitGroup
	for index, unit := range units {
		if !unit.ThirdParty {
			group.Go(func() { marks[index], outcomes[index] = c.readMark(ctx, unit, state.GetHistory(), peerTimeout) })
		}
	}
	group.Wait()
	survey := replication.MarkSurvey{Marks: replication.UnitMarks{}}
	for index, unit := range units {
		survey.Marks.AddReplicas(unit.ID, marks[index])
		switch {
		case unit.ThirdParty:
			survey.UnreadUnits = append(survey.UnreadUnits, unit.ID)
		case unit.Status == metadata.UnitQuarantined: // It has lost its mark with its data.
		case outcomes[index] == markOnSilentReplica:
			survey.SilentUnits = append(survey.SilentUnits, unit.Name)
		case outcomes[index] == markOnMissingDisk:
			survey.EmptyUnits = append(survey.EmptyUnits, unit.Name)
		}
	}
	survey.IsComplete = len(survey.SilentUnits)+len(survey.EmptyUnits) == 0
	return survey
}

// readMark returns the marks of the replicas that answer, and whether one is the unit's
// latest. The record of unit cannot tell which replica is the primary, since it may be old.
func (c Config) readMark(ctx context.Context, unit metadata.Unit, history base.History, peerTimeout time.Duration) (marks []base.Mark, outcome markOutcome) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	statuses := make(chan *control.Status, len(unit.Replicas)) // Nil for a replica that does not answer.
	for _, address := range unit.Replicas {
		go func() {
			client := c.NewControlClient(0, address)
			defer client.HTTP.CloseIdleConnections()
			status, err := client.GetStatus(ctx)
			if err != nil {
				statuses <- nil
				return
			}
			statuses <- &status
		}()
	}
	isServed := false
	for range unit.Replicas {
		status := <-statuses
		switch {
		case status == nil:
			outcome = markOnSilentReplica
			continue
		case !HoldsDataOf(*status, unit) || !history.IsSameAs(status.History):
			outcome = max(outcome, markOnMissingDisk)
			continue
		}
		marks = append(marks, status.Mark)
		if status.IsServing {
			isServed = true
			time.AfterFunc(peerTimeout, cancel)
		}
	}
	if isServed {
		outcome = markCurrent
	}
	return marks, outcome
}
