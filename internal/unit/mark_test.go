package unit_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func TestSwapComparesTheMarkAndTheTerm(t *testing.T) {
	t.Parallel()
	first, second, rival := base.Mark{Index: 5, Hash: 1}, base.Mark{Index: 9, Hash: 3}, base.Mark{Index: 5, Hash: 7}
	u := unittest.StartUnit(t, 1)
	deposed := u.GetClient(0)
	require.NoError(t, deposed.SwapMark(t.Context(), base.Mark{}, first))
	require.NoError(t, deposed.SwapMark(t.Context(), base.Mark{}, first)) // A repetition.
	requireError(t, deposed.SwapMark(t.Context(), rival, second), control.ErrOutOfOrder)
	requireError(t, deposed.SwapMark(t.Context(), first, rival), control.ErrOutOfOrder)

	u.Term++
	requireError(t, u.GetClient(0).SwapMark(t.Context(), first, second), control.ErrNotReconciled)
	u.Converge()
	requireError(t, deposed.SwapMark(t.Context(), first, second), control.ErrStaleTerm)
	requireError(t, deposed.SwapMark(t.Context(), first, first), control.ErrStaleTerm)
	require.NoError(t, u.GetClient(0).SwapMark(t.Context(), first, second))
}

func TestSwapIsDurableOnBothReplicas(t *testing.T) {
	t.Parallel()
	mark := base.Mark{Index: 5, Hash: 1}
	u := unittest.StartUnit(t, 2)
	require.NoError(t, u.GetClient(u.Record.PrimaryIndex).SwapMark(t.Context(), base.Mark{}, mark))
	for _, process := range u.Processes {
		process.Stop()
	}
	for index, process := range u.Processes {
		process.Start()
		if actual := u.GetStatus(index).Mark; actual != mark {
			t.Errorf("replica %d has %v, expected %v", index, actual, mark)
		}
	}
}

func TestLocalMarkOfASecondaryOutlastsAnEarlierSwapAndARestart(t *testing.T) {
	t.Parallel()
	earlier, later := base.Mark{Index: 5, Hash: 1}, base.Mark{Index: 9, Hash: 3}
	u := unittest.StartUnit(t, 2)
	index := u.Record.GetSecondaryIndex()
	requireError(t, u.GetClient(index).SwapLocalMark(t.Context(), earlier, later), control.ErrOutOfOrder)
	requireError(t, u.GetClient(index).SwapLocalMark(t.Context(), later, later), control.ErrOutOfOrder)
	require.NoError(t, u.GetClient(index).SwapLocalMark(t.Context(), base.Mark{}, later))
	require.NoError(t, u.GetClient(index).SwapLocalMark(t.Context(), earlier, earlier))
	require.NoError(t, u.GetClient(u.Record.PrimaryIndex).SwapMark(t.Context(), base.Mark{}, earlier))
	u.Processes[index].Stop()
	u.Processes[index].Start()
	if actual := u.GetStatus(index).Mark; actual != later {
		t.Errorf("the secondary has %v, expected %v", actual, later)
	}
}
