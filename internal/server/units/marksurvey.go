package units

import (
	"context"
	"sync"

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
	units := state.ListUnits()
	marks, outcomes := make([]base.Mark, len(units)), make([]markOutcome, len(units))
	var group sync.WaitGroup
	for index, unit := range units {
		if !unit.ThirdParty {
			group.Go(func() { marks[index], outcomes[index] = c.readMark(ctx, unit, state.GetHistory()) })
		}
	}
	group.Wait()
	survey := replication.MarkSurvey{Marks: replication.UnitMarks{}}
	for index, unit := range units {
		if marks[index].Index != 0 {
			survey.Marks[unit.ID] = marks[index]
		}
		switch {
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

// readMark returns the latest mark of the replicas that answer, and whether it is the unit's
// latest. The record of unit cannot tell which replica is the primary, since it may be old.
func (c Config) readMark(ctx context.Context, unit metadata.Unit, history base.History) (latest base.Mark, outcome markOutcome) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	statuses := make(chan *control.Status, len(unit.Replicas)) // Nil for a replica that does not answer.
	for _, address := range unit.Replicas {
		go func() {
			client := c.newControlClient(0, address)
			defer client.HTTP.CloseIdleConnections()
			status, err := client.GetStatus(ctx)
			if err != nil {
				statuses <- nil
				return
			}
			statuses <- &status
		}()
	}
	for range unit.Replicas {
		status := <-statuses
		switch {
		case status == nil:
			outcome = markOnSilentReplica
			continue
		case !holdsDataOf(*status, unit) || !history.IsSameAs(status.History):
			outcome = max(outcome, markOnMissingDisk)
			continue
		}
		if status.Mark.Index > latest.Index {
			latest = status.Mark
		}
		if status.IsServing {
			return latest, markCurrent
		}
	}
	return latest, outcome
}
