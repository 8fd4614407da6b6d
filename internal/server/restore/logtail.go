package restore

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
	"github.com/fencefs/fencefs/internal/server/units"
)

// ApplyLogTail applies to the private state of a server without a leader those entries of tail that no later leader can have
// replaced. A replaced entry could map blocks that this leader gave to another file, which no reuse log would show.
func ApplyLogTail(ctx context.Context, c units.Config, state *metadata.State, tail []replication.TailEntry) error {
	if !slices.ContainsFunc(tail, func(entry replication.TailEntry) bool { return entry.Command != nil }) {
		return nil
	}
	s, err := survey.Config{Config: c}.Begin(ctx, state, nil, nil)
	if err != nil {
		return err
	}
	s.Close(ctx)
	hasTerm := func(unit *survey.Unit) bool { return unit.Found.Term != 0 }
	if len(s.Units) > 0 && !slices.ContainsFunc(s.Units, hasTerm) {
		return errors.New("only the units can show whether the last entries of its log were committed, and none answers; start them")
	}
	applyCommand := state.ApplyUnconfirmed
	if slices.ContainsFunc(s.Units, func(unit *survey.Unit) bool { return unit.Found.Term > tail[len(tail)-1].Term }) {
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
