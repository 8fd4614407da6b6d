package units

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
)

// ApplyLogTail applies to the private state of a server without a leader those entries of tail that no later leader can have
// replaced. A replaced entry could map blocks that this leader gave to another file, which no reuse log would show.
func (c Config) ApplyLogTail(ctx context.Context, state *metadata.State, tail []replication.TailEntry) error {
	if !slices.ContainsFunc(tail, func(entry replication.TailEntry) bool { return entry.Command != nil }) {
		return nil
	}
	survey, err := c.BeginSurvey(ctx, state, nil, nil)
	if err != nil {
		return err
	}
	survey.Close(ctx)
	hasTerm := func(unit *surveyedUnit) bool { return unit.found.term != 0 }
	if len(survey.units) > 0 && !slices.ContainsFunc(survey.units, hasTerm) {
		return errors.New("only the units can show whether the last entries of its log were committed, and none answers; start them")
	}
	applyCommand := state.ApplyUnconfirmed
	if slices.ContainsFunc(survey.units, func(unit *surveyedUnit) bool { return unit.found.term > tail[len(tail)-1].Term }) {
		applyCommand = func(command []byte) { _, _ = state.Apply(command) } // A command that fails changes nothing, on every server.
		marks := slices.Collect(maps.Values(c.ReadMarks(ctx, state).Marks))
		for len(tail) > 0 && !slices.Contains(marks, tail[len(tail)-1].Mark) {
			tail = tail[:len(tail)-1]
		}
	}
	for _, entry := range tail {
		if entry.Command != nil {
			applyCommand(entry.Command)
		}
	}
	return nil
}

// mayHaveReplacedTail reports whether the backup allocates on unit in entries that a later leader may have replaced.
// A restore adds RestoreTermGap to the highest term, so the remainder still shows a leader before it.
func (p *planner) mayHaveReplacedTail(unit *surveyedUnit) bool {
	return unit.HasUnconfirmedAllocations && unit.found.term > p.backup.Term() && (unit.found.term-p.backup.Term())%metadata.RestoreTermGap != 0
}
