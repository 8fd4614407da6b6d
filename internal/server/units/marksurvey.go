package units

import (
	"context"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// ReadMarks asks the units of state for their marks, until ctx ends. It changes nothing, and needs no leader.
func (c Config) ReadMarks(ctx context.Context, state *metadata.State) replication.MarkSurvey {
	units := state.ListUnits()
	marks, hasAnswered := make([]base.Mark, len(units)), make([]bool, len(units))
	var group sync.WaitGroup
	for index, unit := range units {
		if !unit.ThirdParty {
			group.Go(func() { marks[index], hasAnswered[index] = c.readMark(ctx, unit, state.GetHistory()) })
		}
	}
	group.Wait()
	survey := replication.MarkSurvey{Marks: replication.UnitMarks{}}
	for index, unit := range units {
		if marks[index].Index != 0 {
			survey.Marks[unit.ID] = marks[index]
		}
		// A quarantined unit has lost its mark with its data.
		if !hasAnswered[index] && !unit.ThirdParty && unit.Status != metadata.UnitQuarantined {
			survey.SilentUnits = append(survey.SilentUnits, unit.Name)
		}
	}
	survey.IsComplete = len(survey.SilentUnits) == 0
	return survey
}

// readMark returns the latest mark of the replicas that answer, and whether it is the unit's
// latest. The record of unit cannot tell which replica is the primary, since it may be old.
func (c Config) readMark(ctx context.Context, unit metadata.Unit, history base.History) (latest base.Mark, isCurrent bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	statuses := make(chan control.Status, len(unit.Replicas))
	for _, address := range unit.Replicas {
		go func() {
			client := c.newControlClient(0, address)
			defer client.HTTP.CloseIdleConnections()
			status, _ := client.GetStatus(ctx) // The zero Status holds the data of no unit.
			statuses <- status
		}()
	}
	isCurrent = true
	for range unit.Replicas {
		status := <-statuses
		if !holdsDataOf(status, unit) || !history.IsSameAs(status.History) {
			isCurrent = false
			continue
		}
		if status.Mark.Index > latest.Index {
			latest = status.Mark
		}
		if status.IsServing {
			return latest, true
		}
	}
	return latest, isCurrent
}
