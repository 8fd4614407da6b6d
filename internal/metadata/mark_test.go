package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestMarkWindowOnlyAdvancesWithinOneHistory(t *testing.T) {
	f := newFixture(t, 1)
	requireError(f, SetMarkWindow{1, base.MarkWindow{First: 9, Last: 8}}, ErrInvalid)
	requireError(f, SetMarkWindow{2, base.MarkWindow{First: 1, Last: 8}}, ErrNotFound)
	mustApply(f, SetMarkWindow{1, base.MarkWindow{First: 5, Last: 20}})
	mustApply(f, SetMarkWindow{1, base.MarkWindow{First: 3, Last: 30}})
	requireEqual(f, "windows", f.ListMarkWindows(), map[base.UnitID]base.MarkWindow{1: {First: 5, Last: 30}})
	f.SetHistory(base.NewSuccessorHistory(f.GetHistory()))
	requireEqual(f, "window count after a restore", len(f.ListMarkWindows()), 0)
}
